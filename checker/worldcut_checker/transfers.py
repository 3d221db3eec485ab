"""Copies the transfer log into the history, with a consumer that keeps crashing."""

import asyncio
from functools import partial
from pathlib import Path
from random import Random

from .cluster import Cluster, wait_until
from .history import Json, get_reread_transfers_path, get_transfers_path, read_json_lines

MEAN_FOLLOWER_LIFETIME_S = 3.0
COMPARED_OBJECT_COUNT = 3


async def run_follower(
    cluster: Cluster, path: Path, timeout_s: float | None, *options: str
) -> bool:
    """Appends to the copy of the log at `path`. Returns whether the command has succeeded."""
    words = ["transfers", "follow", "--cursor", str(path.with_suffix(".cursor")), *options]
    with path.open("a") as output, path.with_suffix(".log").open("a") as log:
        process = await asyncio.create_subprocess_exec(
            *cluster.build_command_line(words),
            stdin=asyncio.subprocess.DEVNULL,
            stdout=output,
            stderr=log,
        )
    try:
        return await asyncio.wait_for(process.wait(), timeout_s) == 0
    except TimeoutError:
        return False
    finally:
        if process.returncode is None:
            process.kill()
            await process.wait()


async def follow_transfers(cluster: Cluster, random: Random) -> None:
    """The command may fail during a fault, and an earlier release does not have it."""
    path = get_transfers_path(cluster.history.directory)
    while True:
        await run_follower(cluster, path, random.uniform(0, 2 * MEAN_FOLLOWER_LIFETIME_S))
        await asyncio.sleep(0.5)


async def finish_transfers(cluster: Cluster) -> None:
    """Completes the copy, reads the whole log again, and compares that with what the indexes find.

    Only the second read shows the loss of records that the consumer has already read.
    """
    reread_path = get_reread_transfers_path(cluster.history.directory)
    for path in (get_transfers_path(cluster.history.directory), reread_path):
        read_log = partial(run_follower, cluster, path, None, "--once")
        await wait_until("the transfer log is read", read_log)
    cluster.history.record_event("transfers")
    records = [line for line in read_json_lines(reread_path) if line["type"] == "transfer"]
    objects = list(dict.fromkeys(record["object"] for record in reversed(records)))
    for object_id in objects[:COMPARED_OBJECT_COUNT]:
        expected = [record for record in records if record["object"] == object_id]
        await compare_query(cluster, expected, "transfers", "list", "--object", object_id)
    for item in [item for record in records for item in record["items"]][-1:]:
        expected = [record for record in records if item in record["items"]]
        await compare_query(cluster, expected, "item", "trace", item)


async def compare_query(cluster: Cluster, expected: list[Json], *arguments: str) -> None:
    found = {record["id"] for record in await cluster.query_json(*arguments)}
    missing = sorted({record["id"] for record in expected} - found)
    subject = f"records that `{' '.join(arguments)}` misses"
    cluster.history.record_observation("transfers", subject, missing, [[]])
