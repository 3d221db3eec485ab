//! The `worldcut` binary: the engine linked with the reference game.

use std::process::ExitCode;

use lumen_reach::workload::Workload;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    worldcut::Cli::new(lumen_reach::game::register)
        .with_validator(|parameters| Workload::parse(parameters).map(drop))
        .with_default_workload(include_str!("bench/demo/world.toml"))
        .run_with(lumen_reach::bench::run)
}
