"""Nodes that are killed, paused or aborted, or whose clocks step."""

import asyncio
import signal
from functools import partial

from ..background import override_load
from ..nemesis import Fault, Nemesis

# Longer than the default `failure.timeout_ms`.
LONG_FAULT_S = 3.0
SHORT_FAULT_S = 0.8
DAY_MS = 86_400_000
# Keeps a server in game code for most of each tick.
BUSY_LOAD = {"tick_cpu_ms": 35}


async def expect_no_progress(nemesis: Nemesis) -> None:
    history = nemesis.cluster.history
    start_time = history.get_time()
    await asyncio.sleep(LONG_FAULT_S)
    has_progress = nemesis.players.has_progress_since(start_time)
    history.record_observation("P1", "a durable action without a quorum", has_progress, [False])


async def disrupt_targets(nemesis: Nemesis, steps: list[tuple[str, str]]) -> None:
    """Kills or pauses each target, a moment apart. The world must continue without them."""
    selections = await nemesis.select_nodes(*(target for _, target in steps))
    for (kind, _), nodes in zip(steps, selections, strict=True):
        (nemesis.kill_nodes if kind == "kill" else nemesis.pause_nodes)(nodes)
        await asyncio.sleep(nemesis.random.choice([0, 0.02, 0.1, 0.4]))
    if any(kind == "pause" for kind, _ in steps):
        await asyncio.sleep(LONG_FAULT_S)
    await nemesis.players.wait_for_progress()


async def disrupt_random_pair(nemesis: Nemesis) -> None:
    targets = nemesis.random.sample(["server", "server", "store", "gateway", "leader"], 2)
    steps = [(nemesis.random.choice(["kill", "pause"]), target) for target in targets]
    await disrupt_targets(nemesis, steps)


async def pause_briefly(nemesis: Nemesis, target: str) -> None:
    [nodes] = await nemesis.select_nodes(target)
    nemesis.pause_nodes(nodes, "short_pause")
    await asyncio.sleep(SHORT_FAULT_S)


async def remove_quorum(nemesis: Nemesis, kind: str, targets: tuple[str, ...]) -> None:
    """Disrupts more nodes than the cluster tolerates. It must continue when they return."""
    nodes = [node for selection in await nemesis.select_nodes(*targets) for node in selection]
    (nemesis.kill_nodes if kind == "kill" else nemesis.pause_nodes)(nodes)
    # The stores' quorum may return sooner, through a copy to a spare store.
    await (asyncio.sleep(LONG_FAULT_S) if "store" in targets else expect_no_progress(nemesis))


async def kill_cluster(nemesis: Nemesis) -> None:
    [nodes] = await nemesis.select_nodes("all")
    nemesis.kill_nodes(nodes)
    await nemesis.cluster.get_status()
    await nemesis.start_cluster()


async def abort_busy_server(nemesis: Nemesis) -> None:
    """SIGABRT from outside must end a server, and must not quarantine the handler that it meets."""
    async with override_load(nemesis.cluster, BUSY_LOAD):
        [servers] = await nemesis.select_nodes("server")
        nemesis.kill_nodes(servers, signal.SIGABRT)
        await nemesis.players.wait_for_progress()


async def step_clocks(nemesis: Nemesis) -> None:
    """Steps each wall clock by up to 400 days, twice, and elects a leader that has a wrong one."""
    [leaders, others] = await nemesis.select_nodes("leader", "all")
    for _ in range(2):
        for node in leaders + others:
            offset_ms = nemesis.random.choice([5_000, DAY_MS, 400 * DAY_MS])
            nemesis.set_hooks(
                [node], {"clock_offset_ms": nemesis.random.choice([-1, 1]) * offset_ms}
            )
        await nemesis.players.wait_for_progress()
    nemesis.kill_nodes(leaders)
    await nemesis.start_nodes(leaders)
    await nemesis.players.wait_for_progress()


TARGETS = ("server", "store", "gateway", "follower", "minority", "machine", "leader_machine")

FAULTS: dict[str, Fault] = {
    **{
        f"{kind}_{target}": partial(disrupt_targets, steps=[(kind, target)])
        for kind in ("kill", "pause")
        for target in TARGETS
    },
    **{
        f"short_pause_{target}": partial(pause_briefly, target=target)
        for target in ("server", "leader_machine", "all")
    },
    **{f"random_pair_{index}": disrupt_random_pair for index in range(3)},
    **{
        f"{kind}_{name}": partial(remove_quorum, kind=kind, targets=targets)
        for kind in ("kill", "pause")
        for name, targets in [("majority", ("majority",)), ("two_stores", ("store", "store"))]
    },
    "kill_all": kill_cluster,
    "abort_server": abort_busy_server,
    "clock_step": step_clocks,
}
