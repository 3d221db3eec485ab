"""An operator's commands, each during several faults that overlap."""

import asyncio
from functools import partial

from ..background import set_load
from ..backups import check_backup, create_frozen_snapshot
from ..disruptions import run_during_disruptions
from ..nemesis import Fault, Nemesis
from .operations import create_restore_target

RESTORE_COUNT = 4
OFFLINE_PLAYER_COUNT = 8


async def create_snapshots(nemesis: Nemesis) -> None:
    """A rollback may fail the full snapshot. The run's end exports the other one again."""
    cluster = nemesis.cluster

    async def create_both() -> int:
        full_snapshot = cluster.try_command("snapshot", "create", "--full")
        return (await asyncio.gather(cluster.create_snapshot(), full_snapshot))[0]

    await cluster.export_snapshot(await run_during_disruptions(nemesis, create_both))


async def drain_server(nemesis: Nemesis) -> None:
    cluster = nemesis.cluster
    [[server]] = await nemesis.select_nodes("server")
    name = server["name"]
    await run_during_disruptions(nemesis, partial(cluster.run_command, "server", "drain", name))
    count = sum(record.get("server") == name for record in await cluster.export_new_snapshot())
    cluster.history.record_observation("interface", "objects on a drained server", count, [0])
    await cluster.run_command("server", "undrain", name)


async def restore_snapshot(nemesis: Nemesis, snapshot_id: int) -> None:
    restore = partial(nemesis.cluster.query_json, "snapshot", "restore", snapshot_id)
    await run_during_disruptions(nemesis, restore)


async def undo_restore(nemesis: Nemesis) -> None:
    """Some players are offline from before the restore until after its undoing or its redoing."""
    earlier_id, later_id = [await create_restore_target(nemesis) for _ in range(2)]
    nemesis.players.set_offline_count(OFFLINE_PLAYER_COUNT)
    await restore_snapshot(nemesis, earlier_id)
    redo_id = await create_restore_target(nemesis)
    await restore_snapshot(nemesis, later_id)
    nemesis.players.set_offline_count(OFFLINE_PLAYER_COUNT)
    await nemesis.players.wait_for_progress()
    await restore_snapshot(nemesis, redo_id)
    nemesis.players.set_offline_count(0)


async def restore_random_branches(nemesis: Nemesis) -> None:
    """Each restore is of a snapshot of any earlier branch, and other players miss each."""
    target_ids = [await create_restore_target(nemesis)]
    for _ in range(RESTORE_COUNT):
        target_ids.append(await create_restore_target(nemesis))
        nemesis.players.set_offline_count(OFFLINE_PLAYER_COUNT)
        await nemesis.players.wait_for_progress()
        await restore_snapshot(nemesis, nemesis.random.choice(target_ids))
    nemesis.players.set_offline_count(0)


async def push_backups_across_restore(nemesis: Nemesis) -> None:
    """The second push follows a restore of a snapshot from before the first."""
    cluster = nemesis.cluster
    first_id, _ = await create_frozen_snapshot(nemesis)
    location = cluster.history.directory / "disks" / f"backup-{first_id}"
    location.mkdir(parents=True)
    push_backup = partial(cluster.run_command, "backup", "push", location)
    copies = []
    for is_restored in (False, True):
        if is_restored:
            await cluster.query_json("snapshot", "restore", first_id)
            await set_load(cluster, {})
        await nemesis.players.wait_for_progress()
        copies.append(await create_frozen_snapshot(nemesis))
        await run_during_disruptions(nemesis, push_backup)
    for snapshot_id, records in copies:
        await check_backup(cluster, location, snapshot_id, records)


FAULTS: dict[str, Fault] = {
    "overlap_snapshots": create_snapshots,
    "overlap_drain": drain_server,
    "overlap_undo_restore": undo_restore,
    "overlap_restore_tree": restore_random_branches,
    "overlap_backups": push_backups_across_restore,
}
