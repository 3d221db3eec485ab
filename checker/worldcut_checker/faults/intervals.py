"""Faults at a five-minute snapshot interval, where no repair may wait for the periodic cut."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial

from ..cluster import build_overrides, wait_until
from ..disks import wipe_disks
from ..nemesis import Fault, Nemesis
from ..runs import SNAPSHOT_INTERVAL_MS

LONG_INTERVAL_MS = 300_000
# The play that only the servers have when the fault begins.
UNSAVED_PLAY_S = 2.0


async def restart_with_interval(nemesis: Nemesis, interval_ms: int) -> None:
    await nemesis.cluster.run_command("down")
    overrides = build_overrides({"snapshot.interval_ms": interval_ms})
    await nemesis.cluster.run_command("up", "--detach", "--no-restart", *overrides)


async def save_play(nemesis: Nemesis) -> None:
    """Requests snapshots until every player has a new durable action."""
    async with asyncio.TaskGroup() as tasks:
        progress = tasks.create_task(nemesis.players.wait_for_progress())
        while not progress.done():
            await asyncio.sleep(0.5)
            await nemesis.cluster.export_new_snapshot()


async def run_at_long_interval(
    nemesis: Nemesis, disrupt: Callable[[Nemesis], Awaitable[None]]
) -> None:
    await restart_with_interval(nemesis, LONG_INTERVAL_MS)
    await save_play(nemesis)
    await asyncio.sleep(UNSAVED_PLAY_S)
    await disrupt(nemesis)
    await nemesis.repair_nodes()
    await wait_until("the cluster is healthy without a requested snapshot", nemesis.is_healthy)
    await save_play(nemesis)
    await asyncio.sleep(UNSAVED_PLAY_S)
    await restart_with_interval(nemesis, SNAPSHOT_INTERVAL_MS)


async def kill_machine(nemesis: Nemesis) -> None:
    [nodes] = await nemesis.select_nodes("leader_machine")
    nemesis.kill_nodes(nodes)
    await save_play(nemesis)


async def wipe_store(nemesis: Nemesis) -> None:
    [stores] = await nemesis.select_nodes("store")
    nemesis.kill_nodes(stores)
    wipe_disks(stores)


async def drain_server(nemesis: Nemesis) -> None:
    [[server]] = await nemesis.select_nodes("server")
    await nemesis.cluster.run_command("server", "drain", server["name"])
    await nemesis.cluster.run_command("server", "undrain", server["name"])


# A fault whose name ends in `down_up` must lose no accepted action.
FAULTS: dict[str, Fault] = {
    "long_interval_kill_machine": partial(run_at_long_interval, disrupt=kill_machine),
    "long_interval_wipe_store_down_up": partial(run_at_long_interval, disrupt=wipe_store),
    "long_interval_drain_down_up": partial(run_at_long_interval, disrupt=drain_server),
}
