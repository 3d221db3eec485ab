"""Compares a cluster that is restored from a backup with the snapshot that was pushed."""

from pathlib import Path

from .background import freeze_world
from .cluster import Cluster
from .exports import list_different_objects
from .history import History, Json
from .nemesis import Nemesis
from .runs import own_cluster


async def create_frozen_snapshot(nemesis: Nemesis) -> tuple[int, list[Json]]:
    """Returns the id and the records of a snapshot whose world changes nothing by itself."""
    async with freeze_world(nemesis.cluster, nemesis.players):
        snapshot_id = await nemesis.cluster.create_snapshot("--name", "backed-up")
        return snapshot_id, await nemesis.cluster.export_snapshot(snapshot_id)


async def check_backup(
    cluster: Cluster, location: Path, snapshot_id: int, expected: list[Json]
) -> None:
    await cluster.run_command("backup", "verify", location, "--snapshot", snapshot_id)
    # The copy has its own history, because its generations and snapshots are unrelated.
    history = History(cluster.history.directory / f"backup-{snapshot_id}")
    copy = Cluster(cluster.binary, history.directory / "cluster", history)
    async with own_cluster(copy):
        await copy.run_command("backup", "restore", location, "--snapshot", snapshot_id)
        await copy.start_missing_nodes()
        ids = list_different_objects(expected, await copy.export_new_snapshot())
    history.close()
    cluster.history.record_observation("P2", f"objects unlike backup {snapshot_id}", ids, [[]])
