"""An operator's commands under load, alone and interrupted by a failure."""

import asyncio
from functools import partial

from ..background import freeze_world, override_load
from ..client import open_client
from ..cluster import wait_until
from ..disks import wipe_disks
from ..exports import list_different_objects
from ..nemesis import Fault, Nemesis
from .processes import disrupt_targets
from .storage import wait_for_disk_errors

# Long enough for several payments to reach a server that their target has just left.
BOUNCE_DELAY_MS = 60
PAYMENT_PERIOD_S = 0.01
REWRITE_S = 0.5


async def restart_cleanly(nemesis: Nemesis) -> None:
    await nemesis.cluster.run_command("down")
    running = [node["name"] for node in await nemesis.cluster.list_nodes(up=True)]
    nemesis.cluster.history.record_observation("interface", "nodes up after `down`", running, [[]])
    await nemesis.start_cluster()


async def create_restore_target(nemesis: Nemesis) -> int:
    """The target has no unfinished action, so that every balance after the restore is known."""
    async with nemesis.players.pause_actions():
        target_id = await nemesis.cluster.create_snapshot()
        await nemesis.cluster.export_snapshot(target_id)
    await nemesis.players.wait_for_progress()
    return target_id


async def restore_snapshot(nemesis: Nemesis) -> None:
    cluster = nemesis.cluster
    target_id = await create_restore_target(nemesis)
    later_id = await cluster.create_snapshot()
    await cluster.query_json("snapshot", "restore", target_id)
    if nemesis.random.random() < 0.5:
        await disrupt_targets(nemesis, [("kill", "server")])
    await nemesis.players.wait_for_progress()
    await cluster.export_snapshot(later_id)


async def save_full_snapshot(nemesis: Nemesis) -> None:
    await nemesis.cluster.export_snapshot(await nemesis.cluster.create_snapshot("--full"))


async def interrupt_command(nemesis: Nemesis, command: str) -> None:
    """Kills a node during a full snapshot or a drain. The command itself may fail."""
    target = nemesis.random.choice(["server", "store", "leader"])
    victims, [server] = await nemesis.select_nodes(target, "server")
    is_drain = command == "drain"
    words = ["server", "drain", server["name"]] if is_drain else ["snapshot", "create", "--full"]
    task = asyncio.create_task(nemesis.cluster.try_command(*words))
    await asyncio.sleep(nemesis.random.uniform(0.02, 0.3))
    nemesis.kill_nodes(victims)
    await task
    if is_drain:
        await nemesis.cluster.run_command("server", "undrain", server["name"])


async def drain_server(nemesis: Nemesis) -> None:
    cluster = nemesis.cluster
    [[server]] = await nemesis.select_nodes("server")
    await cluster.run_command("server", "drain", server["name"])
    records = await cluster.export_new_snapshot()
    count = sum(record.get("server") == server["name"] for record in records)
    cluster.history.record_observation("interface", "objects on a drained server", count, [0])
    await cluster.run_command("node", "stop", server["name"])
    await nemesis.players.wait_for_progress()
    await cluster.run_command("node", "start", server["name"])
    await cluster.run_command("server", "undrain", server["name"])


async def add_server(nemesis: Nemesis) -> None:
    cluster = nemesis.cluster
    names = {node["name"] for node in await cluster.list_nodes()}
    await cluster.run_command("server", "add")

    async def has_objects() -> bool:
        servers = await cluster.list_nodes(role="server")
        return any(node["name"] not in names and node["object_count"] for node in servers)

    await wait_until("the new server has objects", has_objects)


async def replace_machine(nemesis: Nemesis) -> None:
    [nodes] = await nemesis.select_nodes("machine")
    if nemesis.random.random() < 0.5:
        nemesis.kill_nodes(nodes)
        wipe_disks(nodes)
        nemesis.forget_nodes(nodes)
    await nemesis.cluster.run_command("machine", "replace", nodes[0]["machine"])


async def migrate_players(nemesis: Nemesis) -> None:
    """Migrates acting characters and their targets, all at once and back and forth."""
    servers = [node for node in await nemesis.cluster.list_nodes() if node.get("shard_count")]

    async def migrate_actor(actor: str) -> None:
        for server in nemesis.random.choices(servers, k=3):
            arguments = ("--object", actor, "--to-server", server["name"])
            await nemesis.cluster.run_command("migrate", *arguments)

    await asyncio.gather(*(migrate_actor(s.actor) for s in nemesis.players.sessions[:6]))


async def pay_migrating_character(nemesis: Nemesis) -> None:
    """Payments bounce off its former server after its home has learned of the next one.

    The character then stays where it is, so no later migration delivers a payment that is stuck.
    """
    cluster, players = nemesis.cluster, nemesis.players
    target = players.take_idle_character()
    servers = [node for node in await cluster.list_nodes() if node.get("shard_count")]
    async with override_load(cluster, {"migrations_per_min": 0}):
        nemesis.set_hooks(servers, {"slow_net": {"delay_ms": BOUNCE_DELAY_MS}})
        for server in nemesis.random.sample(servers, 4):
            arguments = ("--object", target, "--to-server", server["name"])
            migration = asyncio.create_task(cluster.run_command("migrate", *arguments))
            while not migration.done():
                payment = {"kind": "pay", "to": target, "amount": 1}
                await nemesis.random.choice(players.sessions).submit_action(payment)
                await asyncio.sleep(PAYMENT_PERIOD_S)
            await migration
            await players.settle_actions()


async def rewrite_without_saving(nemesis: Nemesis) -> None:
    """Fills the stores' disks, and gives each server megabytes of changes to undo."""
    stores = await nemesis.cluster.list_nodes(role="store")
    nemesis.set_hooks(stores, {"fill_disk": True})
    async with open_client(nemesis.cluster, "0", "--operator") as operator:
        # A frozen world writes nothing, so a disk fails only at the next action.
        await operator.get_value("get_counters", shard=0)
        await wait_for_disk_errors(nemesis, stores)
        await operator.get_value("rewrite", fraction=1, over_s=REWRITE_S, size_factor=20)
        await asyncio.sleep(2 * REWRITE_S)


async def compare_memory_with_archive(nemesis: Nemesis, has_long_undo: bool = False) -> None:
    """A full snapshot is written from memory, so it shows a wrong undo, load or delta."""
    cluster = nemesis.cluster
    async with freeze_world(cluster, nemesis.players):
        expected = await cluster.export_new_snapshot()
        if has_long_undo:
            await rewrite_without_saving(nemesis)
        await crash_server(nemesis, are_stores_full=has_long_undo)
        records = await cluster.export_snapshot(await cluster.create_snapshot("--full"))
        ids = list_different_objects(expected, records)
        cluster.history.record_observation("P2", "objects that differ in memory", ids, [[]])


async def crash_server(nemesis: Nemesis, are_stores_full: bool = False) -> None:
    """Kills a server, and waits for the rollback without relying on the players' actions."""
    cluster = nemesis.cluster
    generation = (await cluster.get_status())["generation"]
    [servers] = await nemesis.select_nodes("server")
    nemesis.kill_nodes(servers)

    async def has_state(state: str, reason: str = "") -> bool:
        status = await cluster.get_status()
        is_new = status["generation"] > generation
        return is_new and status["state"] == state and reason in status.get("reason", "")

    if are_stores_full:
        is_blocked = partial(has_state, "blocked", "too few stores can record")
        await wait_until("a new generation waits for the stores", is_blocked)
        await nemesis.clear_hooks()
    await wait_until("the world runs in a new generation", partial(has_state, "running"))


FAULTS: dict[str, Fault] = {
    "down_up": restart_cleanly,
    "restore": restore_snapshot,
    "full_snapshot": save_full_snapshot,
    "interrupt_full_snapshot": partial(interrupt_command, command="full_snapshot"),
    "interrupt_drain": partial(interrupt_command, command="drain"),
    "drain": drain_server,
    "add_server": add_server,
    "replace_machine": replace_machine,
    "migrate": migrate_players,
    "pay_migrating_character": pay_migrating_character,
    "compare_memory_with_archive": compare_memory_with_archive,
    "compare_after_long_undo": partial(compare_memory_with_archive, has_long_undo=True),
}
