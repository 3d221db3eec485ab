"""Restores that start with one `up --machine` for each machine of a `hosts.HostCluster`."""

from ..hosts import MACHINES, HostCluster
from ..nemesis import Fault, Nemesis
from .operations import create_restore_target

# The snapshot ids of a cluster from a backup start at least this far above the backup's.
MIN_SNAPSHOT_ID_GAP = 1 << 32


async def restore_at_start(nemesis: Nemesis) -> None:
    """Each machine runs `up --restore`. The last is late, and must not revoke what was played."""
    cluster = nemesis.cluster
    assert isinstance(cluster, HostCluster)
    target_id = await create_restore_target(nemesis)
    # A cold start needs every voter, so only the standby's machine can be late.
    [standby] = await cluster.list_nodes(role="manager", voter=False)
    early_machines = [machine for machine in MACHINES if machine != standby["machine"]]
    await cluster.run_command("down")
    await cluster.start_machines(early_machines, "--restore", target_id)
    generation = (await cluster.get_status())["generation"]
    snapshots = await cluster.query_json("snapshot", "list")
    first_id = min(snapshot["id"] for snapshot in snapshots if snapshot["generation"] == generation)
    cluster.history.record_event("restore", snapshot=target_id, first_id=first_id)
    await nemesis.players.wait_for_progress()
    await cluster.start_machines([standby["machine"]], "--restore", target_id)
    observed = (await cluster.get_status())["generation"]
    subject = "the generation after the last machine's `up --restore`"
    cluster.history.record_observation("P5", subject, observed, [generation])


async def restore_backup(nemesis: Nemesis) -> None:
    """Loses every disk and the cluster directory. The players continue their sessions."""
    cluster = nemesis.cluster
    assert isinstance(cluster, HostCluster)
    location = cluster.history.directory / "disks" / "backup"
    location.mkdir(parents=True)
    target_id = await create_restore_target(nemesis)
    await cluster.run_command("backup", "push", location)
    nemesis.kill_nodes(await cluster.list_nodes())
    await cluster.replace_directory("backup", "restore", location, "--snapshot", target_id)
    first_id = target_id + MIN_SNAPSHOT_ID_GAP
    cluster.history.record_event("restore", snapshot=target_id, first_id=first_id, is_backup=True)
    await nemesis.players.renew_tokens()
    await nemesis.start_cluster()


FAULTS: dict[str, Fault] = {"restore_at_start": restore_at_start, "restore_backup": restore_backup}
