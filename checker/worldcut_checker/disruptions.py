"""Random faults that overlap each other, and an operator's command. Each ends by itself."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from .disks import discard_unsynced
from .history import Json
from .nemesis import Nemesis

TARGETS = ("leader", "follower", "store", "store", "server", "server", "gateway")
DISRUPTION_COUNT = 3
# Most commands take less than this, so their steps meet the start of a disruption or its recovery.
MAX_START_DELAY_S = 0.4
# Below, near and above the default `failure.timeout_ms`.
DURATIONS_S = (0.1, 0.8, 1.9, 2.6)
HOOKS: dict[str, Json] = {
    "isolate": {"partition": "all"},
    "mute": {"slow_net": {"loss_fraction": 1.0}},
    "slow_disk": {"slow_disk_ms": 300},
    "fill_disk": {"fill_disk": True},
}

Result = TypeVar("Result")


async def disrupt_nodes(nemesis: Nemesis, nodes: list[Json]) -> None:
    """Applies one random fault to `nodes` after a random delay, and then repairs it."""
    random = nemesis.random
    kinds = ["kill", "kill", "pause", "isolate", "mute"]
    if nodes[0]["role"] in ("store", "manager"):
        kinds += ["slow_disk", "fill_disk"]
    kind, duration_s = random.choice(kinds), random.choice(DURATIONS_S)
    await asyncio.sleep(random.uniform(0, MAX_START_DELAY_S))
    if kind == "kill":
        nemesis.kill_nodes(nodes)
        discard_unsynced(nodes, random)
        await asyncio.sleep(duration_s)
        await nemesis.start_nodes(nodes)
    elif kind == "pause":
        nemesis.pause_nodes(nodes)
        await asyncio.sleep(duration_s)
        nemesis.resume_nodes(nodes)
    else:
        nemesis.record_disruption(kind if kind.endswith("disk") else "partition", nodes)
        # A standby manager, or a store without a group, may write nothing in so short a time.
        nemesis.set_hooks(nodes, HOOKS[kind], needs_effect=False)
        await asyncio.sleep(duration_s)
        nemesis.set_hooks(nodes, {})


async def run_during_disruptions(
    nemesis: Nemesis, operation: Callable[[], Awaitable[Result]], targets: Sequence[str] = TARGETS
) -> Result:
    """Together the disruptions may remove a quorum, but for less than a command's timeout."""
    selections = await nemesis.select_nodes(*nemesis.random.sample(targets, DISRUPTION_COUNT))
    async with asyncio.TaskGroup() as tasks:
        for nodes in selections:
            tasks.create_task(disrupt_nodes(nemesis, nodes))
        await asyncio.sleep(nemesis.random.uniform(0, MAX_START_DELAY_S))
        result = await operation()
    await nemesis.wait_until_healthy()
    return result
