"""Stores whose reads fail or hang. Their files are intact, so nothing may be lost."""

from functools import partial

from ..cluster import wait_until
from ..disks import wipe_disks
from ..history import Json
from ..nemesis import Fault, Nemesis
from .processes import expect_no_progress


def break_reads(nemesis: Nemesis, stores: list[Json], hook: str = "fail_reads") -> None:
    for store in stores:
        nemesis.cluster.history.record_event("damage", kind=hook, name=store["name"])
    nemesis.set_hooks(stores, {hook: True})


async def roll_back_without_reads(nemesis: Nemesis, hook: str) -> None:
    """A rollback, an export and the rebuild of a replica must use the other stores."""
    broken, wiped, servers = await nemesis.select_nodes("store", "store", "server")
    break_reads(nemesis, broken, hook)
    nemesis.kill_nodes(servers)
    await nemesis.players.wait_for_progress()
    await nemesis.cluster.export_new_snapshot()
    nemesis.kill_nodes(wiped)
    wipe_disks(wiped)
    await nemesis.start_nodes(wiped)
    await nemesis.players.wait_for_progress()


async def start_without_reads(nemesis: Nemesis) -> None:
    """After a cold start no store can read. All must keep their files, and read them later."""
    [nodes] = await nemesis.select_nodes("all")
    break_reads(nemesis, [node for node in nodes if node["role"] == "store"])
    nemesis.kill_nodes(nodes)
    await nemesis.start_nodes(nodes)
    await expect_no_progress(nemesis)


async def recover_without_reads(nemesis: Nemesis) -> None:
    """Only the two stores that have lagged can read, so `manager recover` must refuse."""
    cluster = nemesis.cluster
    first, second, others = await nemesis.select_nodes("store", "store", "all")
    nemesis.kill_nodes(first + second)
    await nemesis.players.wait_for_progress()
    break_reads(nemesis, [node for node in others if node["role"] == "store"])
    nemesis.kill_nodes(others)
    wipe_disks([node for node in others if node["role"] == "manager"])
    await nemesis.start_nodes(first + second + others)
    result = await cluster.try_command("manager", "recover")
    cluster.history.record_observation("P1", "a recovery without proof", result.exit_status, [1])
    await nemesis.repair_nodes()

    async def is_recovered() -> bool:
        return (await cluster.try_command("manager", "recover")).exit_status == 0

    if result.exit_status != 0:
        await wait_until("the stores have read their files, and a recovery succeeds", is_recovered)
    await nemesis.start_cluster()


FAULTS: dict[str, Fault] = {
    "failing_reads": partial(roll_back_without_reads, hook="fail_reads"),
    "hung_reads": partial(roll_back_without_reads, hook="hang_reads"),
    "unreadable_stores_at_cold_start": start_without_reads,
}
OVERLAP_FAULTS: dict[str, Fault] = {"recover_without_reads": recover_without_reads}
