from collections.abc import Iterator
from contextlib import ExitStack

import pytest

# The C library has the Rust client's connections, so by default it skips the slow tests of those.
C_MODULES = {"test_outcome_stream", "test_revocations", "test_subscriptions"}
C_TESTS = {
    "test_a_full_world_stops_a_login_with_the_time_to_retry",
    "test_pipelined_actions_take_effect_once",
}


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--all-c", action="store_true", help="run every test on the C library too")


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Function]) -> None:
    def is_selected(item: pytest.Function) -> bool:
        is_c = hasattr(item, "callspec") and "c" in item.callspec.params.values()
        return not is_c or item.path.stem in C_MODULES or item.originalname in C_TESTS

    if not config.getoption("--all-c"):
        items[:] = filter(is_selected, items)


@pytest.fixture
def cleanup() -> Iterator[ExitStack]:
    with ExitStack() as stack:
        yield stack
