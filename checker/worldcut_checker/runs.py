"""Drives a cluster and records its history."""

import asyncio
import contextlib
import re
import shutil
import signal
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from random import Random

from .cluster import Cluster, CommandError, RunError, build_overrides, wait_until
from .connection import CONNECTION_ERRORS
from .nemesis import Fault, Nemesis, send_signal
from .players import Players
from .tls import check_endpoints
from .transfers import finish_transfers, follow_transfers

STATUS_PERIOD_S = 0.5
MEAN_EXPORT_PERIOD_S = 0.5
# Parsing a larger export, as after an overload, would stall the players for seconds.
MAX_EXPORTED_MESSAGE_COUNT = 50_000
# With an interval that is not a multiple of the tick, cuts meet every phase of a tick.
SNAPSHOT_INTERVAL_MS = 63
# Odd seeds use the transport of a large cluster, in which many more messages cross each cut.
RELAY_OVERRIDES = {"transport.mode": "relay", "transport.linger_us": 15_000}
# This key is not in the workload file, because earlier releases read that too.
COMPONENT_OPTIONS = build_overrides({"world.components_per_character": 4})
# A node ignores a fault file that it cannot parse, and the fault would then test nothing.
FORBIDDEN_LOG_PATTERNS = {
    "P6": "panicked at (?!checker/game)",
    "coverage": "cannot read fault file",
}


@contextlib.asynccontextmanager
async def record_failure(cluster: Cluster, promise: str, subject: str) -> AsyncIterator[None]:
    """Ends the block at a failure of the cluster, and records it as a violation."""
    try:
        yield
    except* (RunError, *CONNECTION_ERRORS) as group:
        cluster.history.record_observation(promise, subject, repr(group.exceptions[0]), [])


@contextlib.asynccontextmanager
async def own_cluster(cluster: Cluster) -> AsyncIterator[None]:
    """Kills whatever runs in the cluster directory after the block, and keeps only its logs."""
    try:
        yield
    finally:
        if (cluster.directory / "logs").exists():
            send_signal(cluster, await cluster.list_nodes(up=True), signal.SIGKILL)
            await cluster.try_command("down", "--timeout", "1s")
            logs = cluster.history.directory / f"{cluster.directory.name}-logs"
            shutil.move(cluster.directory / "logs", logs)
            for promise, pattern in FORBIDDEN_LOG_PATTERNS.items():
                names = [p.name for p in logs.iterdir() if re.search(pattern, p.read_text())]
                cluster.history.record_observation(promise, f"logs with {pattern!r}", names, [[]])
        shutil.rmtree(cluster.directory, ignore_errors=True)
        shutil.rmtree(cluster.history.directory / "disks", ignore_errors=True)


def build_options(seed: int) -> list[str]:
    overrides = {"seed": seed, "snapshot.interval_ms": SNAPSHOT_INTERVAL_MS}
    return build_overrides(overrides | (RELAY_OVERRIDES if seed % 2 else {}))


async def run_faults(
    cluster: Cluster, seed: int, faults: list[tuple[str, Fault]], options: list[str]
) -> None:
    """Creates a cluster with `options`, and injects `faults` in their order."""
    random = Random(seed)

    async def inject_faults(players: Players) -> None:
        nemesis = Nemesis(cluster, players, Random(random.random()))
        await nemesis.wait_until_healthy()
        if cluster.tls_context:
            await check_endpoints(cluster)
        for name, fault in faults:
            print(f"seed {seed}, {cluster.history.get_time():5.1f} s: {name}", flush=True)
            cluster.history.record_event("fault_start", name=name)
            await fault(nemesis)
            await nemesis.repair_nodes()
            await nemesis.wait_until_healthy()
            cluster.history.record_event("fault_end")

    async with own_cluster(cluster), record_failure(cluster, "P6", "the run finishes"):
        await cluster.create_world(build_options(seed) + options)
        await run_load(cluster, Random(random.random()), inject_faults)


async def run_attached(cluster: Cluster, seed: int, duration_s: float) -> None:
    """Loads a running cluster that has no other players, while someone else injects faults."""

    async def wait_for_external_faults(players: Players) -> None:
        cluster.history.record_event("fault_start", name="external")
        await asyncio.sleep(duration_s)
        await players.wait_for_progress()

    async with record_failure(cluster, "P6", "the run finishes"):
        await run_load(cluster, Random(seed), wait_for_external_faults)


async def run_load(
    cluster: Cluster, random: Random, scenario: Callable[[Players], Awaitable[None]]
) -> None:
    """Runs `scenario` under load, between two snapshots in which no action is unfinished."""
    await cluster.wait_for_state("running")
    baseline_id = await cluster.create_snapshot()
    players = Players(cluster, await cluster.export_snapshot(baseline_id), random)
    cluster.history.record_event("baseline", snapshot=baseline_id)
    async with asyncio.TaskGroup() as tasks:
        background = [
            tasks.create_task(players.run()),
            tasks.create_task(sample_status(cluster)),
            tasks.create_task(sample_snapshots(cluster, Random(random.random()))),
        ]
        follower = tasks.create_task(follow_transfers(cluster, Random(baseline_id)))
        await players.wait_for_progress()
        await scenario(players)
        await wait_until("an export has a migrating object", partial(export_migration, cluster))
        async with players.pause_actions():
            await cluster.create_snapshot()
            # Every retained snapshot must have outlasted the faults and compaction unchanged.
            for snapshot_id in cluster.created_snapshot_ids:
                await cluster.export_snapshot(snapshot_id)
                await cluster.query_json("snapshot", "verify", snapshot_id)
            cluster.history.record_event("settled")
            for task in [*background, follower]:
                task.cancel()
    await finish_transfers(cluster)


async def export_migration(cluster: Cluster) -> bool:
    """With direct delivery few snapshots have one, so a short run could end without it."""
    newest = (await cluster.query_json("snapshot", "list"))[-1]
    return any(record.get("migrating") for record in await cluster.export_snapshot(newest["id"]))


async def sample_status(cluster: Cluster) -> None:
    while True:
        # `restore_backup` removes the cluster directory for a moment.
        with contextlib.suppress(CommandError):
            await cluster.get_status()
        await asyncio.sleep(STATUS_PERIOD_S)


async def sample_snapshots(cluster: Cluster, random: Random) -> None:
    """Exports the newest snapshot again and again. During a fault an export may fail."""
    while True:
        await asyncio.sleep(random.uniform(0, 2 * MEAN_EXPORT_PERIOD_S))
        with contextlib.suppress(CommandError):
            for snapshot in (await cluster.query_json("snapshot", "list"))[-1:]:
                if snapshot["in_flight_count"] <= MAX_EXPORTED_MESSAGE_COUNT:
                    await cluster.export_snapshot(snapshot["id"])
