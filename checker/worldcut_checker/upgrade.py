"""A cluster that an earlier release created and loaded must continue whole with this build."""

from functools import partial
from pathlib import Path

from .background import set_load
from .backups import check_backup, create_frozen_snapshot
from .checks.timeline import EARLIER_RELEASE_PREFIX
from .cluster import Cluster, CommandError, build_overrides
from .faults import FAULTS
from .nemesis import Fault, Nemesis
from .runs import run_faults

# The documented settings that the workload file leaves out, each of which must stay accepted.
RELEASED_SETTINGS = {
    "cluster.machines_per_rack": 1,
    "snapshot.rewrite_mib_per_s": 64,
    "failure.timeout_ms": 2000,
    "server.max_journal_bytes": 1 << 30,
    "manager.balance": "true",
    "manager.voter_count": 3,
    "retention.period_s": 5,
    "retention.max_store_bytes": 256 << 30,
    "store.commit_delay_ms": 25,
    "store.segment_bytes": 128 << 20,
    "store.fold_percent": 100,
    "store.merge_delay_ms": 10_000,
    "store.repair_bytes_per_s": 64 << 20,
    "store.scrub_bytes_per_s": 8 << 20,
    "gateway.max_frame_bytes": 64 << 10,
    "gateway.max_frames_per_s": 20_000,
    "gateway.max_connections": 16_384,
    "gateway.max_linger_us": 5000,
    "transport.relay_count": 0,
    "transport.relay_control": "true",
}
# These leave every kind of record in the archive and the catalog.
EARLIER_FAULTS = ["kill_machine", "add_server", "restore", "full_snapshot", "replace_machine"]
LATER_FAULTS = [
    "kill_machine",
    "split_zone",
    "wipe_store",
    "compare_memory_with_archive",
    "restore",
    "kill_all",
]


async def run_upgrade(
    cluster: Cluster, seed: int, earlier_binary: Path, has_changed_game_types: bool
) -> None:
    """Seeds 1 and 2 modulo 4 stop the earlier release with `down`, and the others kill it.

    Only with `has_changed_game_types` may a killed cluster refuse the binary until a `down`.
    """
    binary, cluster.binary = cluster.binary, earlier_binary
    location = cluster.history.directory / "disks" / "backup"
    location.mkdir(parents=True)
    backups = []

    async def back_up(nemesis: Nemesis) -> None:
        backups.append(await create_frozen_snapshot(nemesis))
        await cluster.run_command("backup", "push", location)

    async def replace_binary(nemesis: Nemesis, is_clean: bool) -> None:
        retained = await list_retained_snapshots(cluster)
        for snapshot_id in retained:
            await cluster.export_snapshot(snapshot_id)
        if is_clean:
            await cluster.run_command("down")
        else:
            nemesis.kill_nodes(await cluster.list_nodes())
        cluster.binary = binary
        cluster.history.record_event("upgrade")
        try:
            await nemesis.start_cluster()
        except CommandError as error:
            # A change of types needs a shutdown, which a blocked cluster also accepts.
            is_expected = has_changed_game_types and not is_clean
            if not is_expected or "has other stored types or handlers" not in str(error):
                raise
            await cluster.try_command("down")
            await nemesis.start_cluster()
        is_kept = retained.items() <= (await list_retained_snapshots(cluster)).items()
        cluster.history.record_observation("P1", f"the snapshots {retained} are kept", is_kept)
        for snapshot_id in retained:
            await cluster.export_snapshot(snapshot_id)

    async def restore_earlier_snapshot(nemesis: Nemesis) -> None:
        await cluster.query_json("snapshot", "restore", backups[0][0])
        await nemesis.players.wait_for_progress()
        await set_load(cluster, {})

    async def restore_backups(_: Nemesis) -> None:
        for snapshot_id, records in backups:
            await check_backup(cluster, location, snapshot_id, records)

    is_clean = seed % 4 in (1, 2)
    faults: list[tuple[str, Fault]] = [
        *((EARLIER_RELEASE_PREFIX + name, FAULTS[name]) for name in EARLIER_FAULTS),
        ("backup", back_up),
        ("down_up" if is_clean else "kill_all", partial(replace_binary, is_clean=is_clean)),
        *((name, FAULTS[name]) for name in LATER_FAULTS),
        ("backup", back_up),
        ("restore_earlier_snapshot", restore_earlier_snapshot),
        ("restore_backups", restore_backups),
    ]
    await run_faults(cluster, seed, faults, build_overrides(RELEASED_SETTINGS))


async def list_retained_snapshots(cluster: Cluster) -> dict[int, tuple[str | None, int]]:
    """Returns the name and the time of each retained snapshot, by id."""
    snapshots = await cluster.query_json("snapshot", "list")
    return {s["id"]: (s["name"], s["unix_time_ms"]) for s in snapshots if s["retained"]}
