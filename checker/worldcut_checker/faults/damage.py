"""Nodes that return with an empty, stale or corrupt disk, or without their unsynced writes."""

import asyncio
from functools import partial
from pathlib import Path

from ..cluster import wait_until
from ..disks import copy_disks, corrupt_disks, discard_unsynced, replace_disks, wipe_disks
from ..history import Json
from ..nemesis import Fault, Nemesis
from .network import build_partition
from .processes import expect_no_progress

# Long enough that a notice which did not wait for `fsync` would arrive well before it.
POWER_LOSS_SYNC_DELAY_MS = 150
MAX_POWER_LOSS_COUNT = 8


def get_copy_directory(nemesis: Nemesis, label: str) -> Path:
    return nemesis.cluster.history.directory / "disks" / label


async def kill_with_damage(nemesis: Nemesis, damaged: list[Json], others: list[Json]) -> None:
    """Kills both groups, and gives each of `damaged` an empty, stale or corrupt disk."""
    await save_stale_disks(nemesis, damaged)
    nemesis.kill_nodes(damaged + others)
    for node in damaged:
        damage_disk(nemesis, node, nemesis.random.choice(["wipe", "stale", "corrupt"]))


async def save_stale_disks(nemesis: Nemesis, nodes: list[Json]) -> None:
    nemesis.pause_nodes(nodes, "short_pause")
    copy_disks(nodes, get_copy_directory(nemesis, "stale"))
    nemesis.resume_nodes()
    await asyncio.sleep(1)
    await nemesis.wait_until_healthy()


def damage_disk(nemesis: Nemesis, node: Json, damage: str) -> None:
    nemesis.cluster.history.record_event("damage", kind=damage, name=node["name"])
    if damage == "stale":
        replace_disks([node], get_copy_directory(nemesis, "stale"))
    elif damage == "wipe":
        wipe_disks([node])
    else:
        corrupt_disks([node], nemesis.random)


async def restart_with_damage(nemesis: Nemesis, damage: str, target: str) -> None:
    """Restarts a node with a damaged disk just as a server's loss makes that disk matter."""
    nodes, servers = await nemesis.select_nodes(target, "server")
    if damage == "stale":
        await save_stale_disks(nemesis, nodes)
    nemesis.kill_nodes(nodes)
    damage_disk(nemesis, nodes[0], damage)
    await nemesis.start_nodes(nodes)
    nemesis.kill_nodes(servers)
    await nemesis.players.wait_for_progress()


async def kill_cluster_and_damage_disks(nemesis: Nemesis) -> None:
    """Every durable action must be on a second store and a further voter."""
    stores, managers, others = await nemesis.select_nodes("store", "minority", "all")
    await kill_with_damage(nemesis, stores + managers, others)
    await nemesis.start_cluster()


async def expect_blocked_state(nemesis: Nemesis, cause: str) -> None:
    """Waits until `status` names `cause`, and checks that the world then stays stopped."""
    cluster = nemesis.cluster

    async def names_cause() -> bool:
        status = await cluster.get_status()
        return status["state"] == "blocked" and cause in status["reason"]

    await wait_until(f"the state is blocked, with a reason that contains {cause!r}", names_cause)
    await expect_no_progress(nemesis)
    cluster.history.record_observation("P1", f"still blocked with {cause!r}", await names_cause())


async def hide_current_replicas(nemesis: Nemesis) -> None:
    """Leaves only a store that has missed the newest snapshots, and then a server fails."""
    lagging, last, *others, servers = await nemesis.select_nodes(*["store"] * 4, "server")
    current = [node for selection in others for node in selection]
    nemesis.kill_nodes(lagging)
    await nemesis.players.wait_for_progress()
    nemesis.kill_nodes(current + last + servers)
    await nemesis.start_nodes(lagging + servers)
    await expect_blocked_state(nemesis, "shards")
    # The shards that `lagging` and `last` share now get exactly one current replica back.
    await nemesis.start_nodes(current)
    await nemesis.players.wait_for_progress()


async def prevent_catch_up(nemesis: Nemesis) -> None:
    """A store that has missed snapshots, and cannot fetch them, must not count toward a quorum."""
    stores = await nemesis.cluster.list_nodes(role="store")
    lagging, second = await nemesis.select_nodes("store", "store")
    nemesis.set_hooks(stores, build_partition(stores))
    nemesis.kill_nodes(lagging)
    await nemesis.players.wait_for_progress()
    await asyncio.sleep(1)
    await nemesis.start_nodes(lagging)
    nemesis.kill_nodes(second)
    await expect_no_progress(nemesis)


async def hide_current_disks(nemesis: Nemesis, damage: str, roles: tuple[str, ...]) -> None:
    """Cold-starts with old or empty disks in every node of `roles`, and then returns their data."""
    [nodes] = await nemesis.select_nodes("all")
    damaged = [node for node in nodes if node["role"] in roles]
    if damage == "stale":
        await save_stale_disks(nemesis, damaged)
    nemesis.kill_nodes(nodes)
    copy_disks(damaged, get_copy_directory(nemesis, "current"))
    for node in damaged:
        damage_disk(nemesis, node, damage)
    await nemesis.start_nodes(nodes)
    await expect_blocked_state(nemesis, "catalog" if "manager" in roles else "shards")
    [nodes] = await nemesis.select_nodes("all")
    nemesis.kill_nodes(nodes)
    replace_disks(damaged, get_copy_directory(nemesis, "current"))
    await nemesis.start_cluster()


async def wipe_last_current_voter(nemesis: Nemesis) -> None:
    """A voter with an empty disk must not form a majority with those that have missed commits."""
    current, others = await nemesis.select_nodes("quorum", "all")
    nemesis.pause_nodes([node for node in others if node["role"] == "manager"])
    await nemesis.players.wait_for_progress()
    nemesis.kill_nodes(current)
    damage_disk(nemesis, current[-1], "wipe")
    await nemesis.start_nodes(current[-1:])
    nemesis.resume_nodes()
    await expect_blocked_state(nemesis, "waits for")


async def recover_managers(nemesis: Nemesis) -> None:
    [voters] = await nemesis.select_nodes("majority")
    nemesis.kill_nodes(voters)
    wipe_disks(voters)
    await nemesis.cluster.wait_for_state("blocked")
    await nemesis.cluster.run_command("manager", "recover")
    await nemesis.players.wait_for_progress()


async def cut_power(nemesis: Nemesis) -> None:
    """Repeats a power loss that has found every write synced, and so was only a crash."""
    for _ in range(MAX_POWER_LOSS_COUNT):
        if byte_count := await cut_power_once(nemesis):
            break
    history = nemesis.cluster.history
    history.record_observation("coverage", "a power loss drops unsynced bytes", byte_count > 0)


async def cut_power_once(nemesis: Nemesis) -> int:
    """Kills every node while its syncs are slow. Drops and counts the unsynced bytes."""
    [nodes] = await nemesis.select_nodes("all")
    nemesis.set_hooks(nodes, {"slow_disk_ms": POWER_LOSS_SYNC_DELAY_MS})
    await nemesis.players.wait_for_progress()
    await asyncio.sleep(nemesis.random.uniform(0, 0.3))
    nemesis.kill_nodes(nodes)
    byte_count = discard_unsynced(nodes, nemesis.random)
    nemesis.cluster.history.record_event("damage", kind="power_loss", byte_count=byte_count)
    await nemesis.clear_hooks()
    await nemesis.start_cluster()
    return byte_count


FAULTS: dict[str, Fault] = {
    **{
        f"{damage}_{target}": partial(restart_with_damage, damage=damage, target=target)
        for damage in ("wipe", "stale", "corrupt")
        for target in ("store", "leader")
    },
    "kill_all_and_damage_disks": kill_cluster_and_damage_disks,
    "hide_current_replicas": hide_current_replicas,
    "prevent_catch_up": prevent_catch_up,
    "stale_all_stores": partial(hide_current_disks, damage="stale", roles=("store",)),
    "stale_all_managers": partial(hide_current_disks, damage="stale", roles=("manager",)),
    "wipe_all_disks": partial(hide_current_disks, damage="wipe", roles=("store", "manager")),
    "wipe_last_current_voter": wipe_last_current_voter,
    "recover_managers": recover_managers,
    "power_loss": cut_power,
}
