"""Changes the reference game's background simulation through its operator action."""

import asyncio
import contextlib
import tomllib
from collections.abc import AsyncIterator

from .client import describe_answer, open_client
from .cluster import WORKLOAD_PATH, Cluster, RunError, wait_until
from .history import Json
from .players import Players

QUIET_LOAD = dict.fromkeys(
    ["simulation_messages_per_s", "payload_writes_per_s", "migrations_per_min", "spawns_per_s"], 0
)
# The time in which a new load reaches every zone, and the old one's messages arrive.
PROPAGATION_DELAY_S = 0.5


async def set_load(cluster: Cluster, overrides: Json) -> None:
    """Sets the workload's `[load]` with `overrides`, durably."""
    load = tomllib.loads(WORKLOAD_PATH.read_text())["load"] | overrides
    async with open_client(cluster, "0", "--operator") as operator:

        async def is_accepted() -> bool:
            answer = describe_answer(await operator.run_action({"kind": "set_load", "load": load}))
            if answer not in ("ok", "overloaded"):
                raise RunError(f"expected `set_load` to succeed, received {answer}")
            return answer == "ok"

        await wait_until("`set_load` is not refused as `overloaded`", is_accepted)
        await operator.wait_until_durable()
    await asyncio.sleep(PROPAGATION_DELAY_S)


@contextlib.asynccontextmanager
async def override_load(cluster: Cluster, overrides: Json) -> AsyncIterator[None]:
    await set_load(cluster, overrides)
    yield
    await set_load(cluster, {})


@contextlib.asynccontextmanager
async def freeze_world(cluster: Cluster, players: Players) -> AsyncIterator[None]:
    """Stops everything that changes assets or payloads, so that later snapshots are equal."""
    async with players.pause_actions(), override_load(cluster, QUIET_LOAD):
        yield
