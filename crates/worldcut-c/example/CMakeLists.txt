# cargo build --release --package worldcut-c
# cmake -S crates/worldcut-c/example -B build && cmake --build build
cmake_minimum_required(VERSION 3.20)
project(worldcut_example C)

set(WORLDCUT_DIRECTORY "${CMAKE_CURRENT_LIST_DIR}/..")
find_library(WORLDCUT_LIBRARY NAMES worldcut_c worldcut_c.dll
             HINTS "${WORLDCUT_DIRECTORY}/../../target/release" REQUIRED)

add_executable(pay pay.c)
target_compile_features(pay PRIVATE c_std_11)
target_include_directories(pay PRIVATE "${WORLDCUT_DIRECTORY}/include")
target_link_libraries(pay PRIVATE "${WORLDCUT_LIBRARY}")
