"""Copies the transfer log into the history, with a consumer that keeps crashing."""

import asyncio
import re
from random import Random

from .cluster import Cluster, CommandError, parse_output, wait_until
from .history import Json, get_transfers_path, read_json_lines

MEAN_FOLLOWER_LIFETIME_S = 3.0
COMPARED_OBJECT_COUNT = 3
EXPIRY_WARNING = re.compile(r"epochs (\d+) to (\d+) have expired")


async def run_follower(cluster: Cluster, timeout_s: float | None, *options: str) -> bool:
    """Appends to the history's copy of the log. Returns whether the command has succeeded."""
    path = get_transfers_path(cluster.history.directory)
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
    while True:
        await run_follower(cluster, random.uniform(0, 2 * MEAN_FOLLOWER_LIFETIME_S))
        await asyncio.sleep(0.5)


async def finish_transfers(cluster: Cluster) -> None:
    """Completes the copy, and compares it with what the indexes find."""
    await wait_until("the transfer log is read", lambda: run_follower(cluster, None, "--once"))
    cluster.history.record_event("transfers")
    lines = read_json_lines(get_transfers_path(cluster.history.directory))
    # A cluster that was restored from a backup has no records of earlier histories.
    records = [line for line in lines if line["type"] == "transfer"]
    records = [record for record in records if record["history"] == records[-1]["history"]]
    objects = list(dict.fromkeys(record["object"] for record in reversed(records)))
    for object_id in objects[:COMPARED_OBJECT_COUNT]:
        expected = [record for record in records if record["object"] == object_id]
        await compare_query(cluster, expected, "transfers", "list", "--object", object_id)
    for item in [item for record in records for item in record["items"]][-1:]:
        expected = [record for record in records if item in record["items"]]
        await compare_query(cluster, expected, "item", "trace", item)


async def compare_query(cluster: Cluster, expected: list[Json], *arguments: str) -> None:
    """Full disks expire records that the consumer has already read, and the query must say so."""
    result = await cluster.try_command(*arguments, "--json")
    if result.exit_status != 0:
        raise CommandError(f"`{' '.join(arguments)}` failed: {result.stderr}")
    for first, last in EXPIRY_WARNING.findall(result.stderr):
        expected = [record for record in expected if not int(first) <= record["epoch"] <= int(last)]
    found = {record["id"] for record in parse_output(result.stdout)}
    missing = sorted({record["id"] for record in expected} - found)
    subject = f"records that `{' '.join(arguments)}` misses"
    cluster.history.record_observation("transfers", subject, missing, [[]])
