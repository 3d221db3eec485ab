"""Drives a cluster and records its history."""

import asyncio
import contextlib
import shutil
import signal
from collections.abc import AsyncIterator, Awaitable, Callable
from random import Random

from .cluster import WORKLOAD_PATH, Cluster, RunError
from .connection import CONNECTION_ERRORS
from .faults import FAULTS
from .nemesis import Nemesis, send_signal
from .players import Players

STATUS_PERIOD_S = 0.5
MEAN_EXPORT_PERIOD_S = 0.5
# With an interval that is not a multiple of the tick, cuts meet every phase of a tick.
INTERVAL_OPTIONS = ["--set", "snapshot.interval_ms=63"]
# Odd seeds use the transport of a large cluster, in which many more messages cross each cut.
RELAY_OPTIONS = ["--set", "transport.mode=relay", "--set", "transport.linger_us=15000"]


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
        if (cluster.directory / "run").exists():
            send_signal(cluster, await cluster.list_nodes(up=True), signal.SIGKILL)
            await cluster.try_command("down", "--timeout", "1s")
            logs = cluster.history.directory / f"{cluster.directory.name}-logs"
            shutil.move(cluster.directory / "logs", logs)
        shutil.rmtree(cluster.directory, ignore_errors=True)
        shutil.rmtree(cluster.history.directory / "disks", ignore_errors=True)


async def run_faults(cluster: Cluster, seed: int, fault_names: list[str]) -> None:
    """Creates a cluster, and injects each fault in an order that `seed` chooses."""
    random = Random(seed)

    async def inject_faults(players: Players) -> None:
        nemesis = Nemesis(cluster, players, Random(random.random()))
        await nemesis.wait_until_healthy()
        for name in random.sample(fault_names, len(fault_names)):
            print(f"seed {seed}, {cluster.history.get_time():5.1f} s: {name}", flush=True)
            cluster.history.record_event("fault_start", name=name)
            await FAULTS[name](nemesis)
            await nemesis.repair_nodes()
            await nemesis.wait_until_healthy()
            cluster.history.record_event("fault_end")

    async with own_cluster(cluster), record_failure(cluster, "P6", "the run finishes"):
        options = ["--workload", WORKLOAD_PATH, "--set", f"seed={seed}", *INTERVAL_OPTIONS]
        if seed % 2:
            options += RELAY_OPTIONS
        await cluster.run_command("up", "--detach", "--no-restart", *options)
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
        await players.wait_for_progress()
        await scenario(players)
        async with players.pause_actions():
            final_id = await cluster.create_snapshot()
            await cluster.export_snapshot(final_id)
            await cluster.query_json("snapshot", "verify", final_id)
            # The oldest retained snapshot must have outlasted every fault and compaction.
            await cluster.query_json("snapshot", "verify", baseline_id)
            cluster.history.record_event("settled")
            for task in background:
                task.cancel()


async def sample_status(cluster: Cluster) -> None:
    while True:
        await cluster.get_status()
        await asyncio.sleep(STATUS_PERIOD_S)


async def sample_snapshots(cluster: Cluster, random: Random) -> None:
    """Exports the newest snapshot again and again. During a fault an export may fail."""
    while True:
        await asyncio.sleep(random.uniform(0, 2 * MEAN_EXPORT_PERIOD_S))
        with contextlib.suppress(RunError):
            for snapshot in (await cluster.query_json("snapshot", "list"))[-1:]:
                await cluster.export_snapshot(snapshot["id"])
