"""Cold starts and `manager recover` while disks are missing, old, or of another world."""

import asyncio
from functools import partial
from pathlib import Path

from ..cluster import Cluster, wait_until
from ..disks import copy_disks, list_files, replace_disks, wipe_disks
from ..disruptions import disrupt_nodes
from ..history import History, Json
from ..nemesis import Fault, Nemesis
from ..runs import own_cluster
from .damage import get_copy_directory, save_stale_disks
from .operations import create_restore_target
from .overlaps import OFFLINE_PLAYER_COUNT

# Longer than a recovery waits for nodes that it can do without.
LATE_MACHINE_DELAY_S = 6.0


async def recover_twice_after_restore(nemesis: Nemesis) -> None:
    """Every catalog is lost twice. Players who were offline must still learn of the restore."""
    cluster = nemesis.cluster
    target_id = await create_restore_target(nemesis)
    nemesis.players.set_offline_count(OFFLINE_PLAYER_COUNT)
    await cluster.query_json("snapshot", "restore", target_id)
    for _ in range(2):
        await nemesis.wait_until_healthy()
        managers = await cluster.list_nodes(role="manager")
        selections = await nemesis.select_nodes("store", "server")
        nemesis.kill_nodes(managers)
        wipe_disks(managers)
        await nemesis.start_nodes(managers)
        async with asyncio.TaskGroup() as tasks:
            for nodes in selections:
                tasks.create_task(disrupt_nodes(nemesis, nodes))
            await cluster.run_command("manager", "recover")
        await nemesis.players.wait_for_progress()
    nemesis.players.set_offline_count(0)


async def recover_on_lagging_machine(nemesis: Nemesis) -> None:
    """The machine that lost power first is the first one back, and its operator runs `recover`."""
    cluster = nemesis.cluster
    first, others = await nemesis.select_nodes("leader_machine", "all")
    nemesis.kill_nodes(first)
    await nemesis.players.wait_for_progress()
    nemesis.kill_nodes(others)
    await nemesis.start_nodes(first)
    async with asyncio.TaskGroup() as tasks:
        # The command may refuse or wait, but must not lose what the other machines hold.
        tasks.create_task(cluster.try_command("manager", "recover"))
        await asyncio.sleep(LATE_MACHINE_DELAY_S)
        await nemesis.start_nodes(others)
    # A recovery stops the managers that are not its survivors.
    await nemesis.start_cluster()


async def recover_after_group_change(nemesis: Nemesis) -> None:
    """A store that its groups have replaced returns, with their old members in its catalog."""
    cluster = nemesis.cluster
    replaced, others = await nemesis.select_nodes("store", "all")
    nemesis.kill_nodes(replaced)
    await nemesis.players.wait_for_progress()
    await wait_until("the other stores have three replicas", nemesis.has_intact_replicas)
    await nemesis.players.wait_for_progress()
    nemesis.kill_nodes(others)
    wipe_disks([node for node in others if node["role"] == "manager"])
    await nemesis.start_nodes(replaced + others)
    await cluster.run_command("manager", "recover")
    await nemesis.start_cluster()


async def start_machines_in_turn(nemesis: Nemesis) -> None:
    """After a power loss, the first machine back has old disks."""
    first, others = await nemesis.select_nodes("machine", "all")
    await save_stale_disks(nemesis, first)
    nemesis.kill_nodes(first + others)
    replace_disks(first, get_copy_directory(nemesis, "stale"))
    await nemesis.start_nodes(first)
    for machine in dict.fromkeys(node["machine"] for node in others):
        await asyncio.sleep(nemesis.random.uniform(0, LATE_MACHINE_DELAY_S / 2))
        await nemesis.start_nodes([node for node in others if node["machine"] == machine])


async def create_foreign_disks(nemesis: Nemesis, nodes: list[Json], directory: Path) -> None:
    """Creates another world, and copies a disk of the same role for each of `nodes`."""
    cluster = nemesis.cluster
    history = History(cluster.history.directory / f"foreign-{cluster.history.get_time()}")
    foreign = Cluster(cluster.binary, history.directory / "cluster", history)
    async with own_cluster(foreign):
        await foreign.create_world([])
        await foreign.run_command("down")
        sources = {node["role"]: node for node in reversed(await foreign.list_nodes())}
        copy_disks([sources[node["role"]] | {"name": node["name"]} for node in nodes], directory)
    history.close()


async def swap_in_foreign_disks(nemesis: Nemesis, companion: str) -> None:
    """A store and the leader get another world's disks, while `companion` restarts too."""
    cluster = nemesis.cluster
    leaders, stores, others = await nemesis.select_nodes("leader", "store", companion)
    nodes = leaders + stores
    await create_foreign_disks(nemesis, nodes, get_copy_directory(nemesis, "foreign"))
    nemesis.kill_nodes(nodes + others)
    copy_disks(nodes, get_copy_directory(nemesis, "own"))
    replace_disks(nodes, get_copy_directory(nemesis, "foreign"))
    expected_files = {path: path.read_bytes() for path in list_files(nodes)}
    await nemesis.start_nodes(nodes + others)
    await nemesis.players.wait_for_progress()
    names = [node["name"] for node in nodes]

    async def has_warnings() -> bool:
        warnings = str((await cluster.get_status())["warnings"])
        return all(f"{name} belongs to world" in warnings for name in names)

    await wait_until(f"`status` says that {names} belong to another world", has_warnings)
    await cluster.export_new_snapshot()
    nemesis.kill_nodes([node for node in await cluster.list_nodes() if node["name"] in names])
    is_unchanged = expected_files == {path: path.read_bytes() for path in list_files(nodes)}
    cluster.history.record_observation("P6", "another world's files are unchanged", is_unchanged)
    replace_disks(nodes, get_copy_directory(nemesis, "own"))


FAULTS: dict[str, Fault] = {
    "recover_twice_after_restore": recover_twice_after_restore,
    "recover_on_lagging_machine": recover_on_lagging_machine,
    "recover_after_group_change": recover_after_group_change,
    "staggered_cold_start": start_machines_in_turn,
    "foreign_disks": partial(swap_in_foreign_disks, companion="server"),
    "foreign_disks_at_cold_start": partial(swap_in_foreign_disks, companion="all"),
}
