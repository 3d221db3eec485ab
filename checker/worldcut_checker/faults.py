"""The fault scenarios. Each runs under load, and the nemesis repairs what it leaves broken."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial

from .cluster import RunError, wait_until
from .history import Json
from .nemesis import Nemesis

Fault = Callable[[Nemesis], Awaitable[None]]

# Longer than the default `failure.timeout_ms`.
LONG_PAUSE_S = 3.0
SHORT_PAUSE_S = 0.8
# More than a gateway accepts without an acknowledgement.
FLOOD_ACTION_COUNT = 20_000


async def disrupt_targets(nemesis: Nemesis, steps: list[tuple[str, str]]) -> None:
    """Kills or pauses each target, a moment apart. The world must continue without them."""
    selections = await nemesis.select_nodes(*(target for _, target in steps))
    for (kind, _), nodes in zip(steps, selections, strict=True):
        (nemesis.kill_nodes if kind == "kill" else nemesis.pause_nodes)(nodes)
        await asyncio.sleep(nemesis.random.choice([0, 0.02, 0.1, 0.4]))
    if any(kind == "pause" for kind, _ in steps):
        await asyncio.sleep(LONG_PAUSE_S)
    await nemesis.players.wait_for_progress()


async def disrupt_random_pair(nemesis: Nemesis) -> None:
    targets = nemesis.random.sample(["server", "server", "store", "gateway", "leader"], 2)
    steps = [(nemesis.random.choice(["kill", "pause"]), target) for target in targets]
    await disrupt_targets(nemesis, steps)


async def pause_briefly(nemesis: Nemesis, target: str) -> None:
    [nodes] = await nemesis.select_nodes(target)
    nemesis.pause_nodes(nodes, "short_pause")
    await asyncio.sleep(SHORT_PAUSE_S)


async def remove_quorum(nemesis: Nemesis, kind: str, targets: tuple[str, ...]) -> None:
    """Disrupts more nodes than the cluster tolerates. It must continue when they return."""
    nodes = [node for selection in await nemesis.select_nodes(*targets) for node in selection]
    (nemesis.kill_nodes if kind == "kill" else nemesis.pause_nodes)(nodes)
    await asyncio.sleep(LONG_PAUSE_S)


async def kill_with_damage(nemesis: Nemesis, damaged: list[Json], others: list[Json]) -> None:
    """Kills both groups, and gives each of `damaged` an empty, stale or corrupt disk."""
    await save_stale_disks(nemesis, damaged)
    nemesis.kill_nodes(damaged + others)
    for node in damaged:
        damage_disk(nemesis, node, nemesis.random.choice(["wipe", "stale", "corrupt"]))


async def save_stale_disks(nemesis: Nemesis, nodes: list[Json]) -> None:
    nemesis.pause_nodes(nodes, "short_pause")
    nemesis.copy_disks(nodes, "stale")
    nemesis.resume_nodes()
    await asyncio.sleep(1)
    await nemesis.wait_until_healthy()


def damage_disk(nemesis: Nemesis, node: Json, damage: str) -> None:
    nemesis.cluster.history.record_event("damage", kind=damage, name=node["name"])
    if damage == "stale":
        nemesis.replace_disks([node], "stale")
    else:
        (nemesis.wipe_disks if damage == "wipe" else nemesis.corrupt_disks)([node])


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


async def kill_cluster(nemesis: Nemesis) -> None:
    [nodes] = await nemesis.select_nodes("all")
    nemesis.kill_nodes(nodes)
    await nemesis.cluster.get_status()
    await nemesis.start_cluster()


async def kill_cluster_and_damage_disks(nemesis: Nemesis) -> None:
    """Every durable action must be on a second store and a second manager."""
    stores, managers, others = await nemesis.select_nodes("store", "leader", "all")
    await kill_with_damage(nemesis, stores + managers, others)
    await nemesis.start_cluster()


async def expect_blocked_state(nemesis: Nemesis, cause: str) -> None:
    """Waits until `status` names `cause`, and checks that the world then stays stopped."""
    cluster = nemesis.cluster

    async def names_cause() -> bool:
        status = await cluster.get_status()
        return status["state"] == "blocked" and cause in status["reason"]

    await wait_until(f"the state is blocked, with a reason that contains {cause!r}", names_cause)
    start_time = cluster.history.get_time()
    await asyncio.sleep(LONG_PAUSE_S)
    state = (await cluster.get_status())["state"]
    cluster.history.record_observation("P1", f"state with {cause!r}", state, ["blocked"])
    is_still = all(session.durable_send_time < start_time for session in nemesis.players.sessions)
    cluster.history.record_observation("P1", "nothing becomes durable while blocked", is_still)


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


async def hide_current_disks(nemesis: Nemesis, damage: str, roles: tuple[str, ...]) -> None:
    """Cold-starts with old or empty disks in every node of `roles`, and then returns their data."""
    [nodes] = await nemesis.select_nodes("all")
    damaged = [node for node in nodes if node["role"] in roles]
    if damage == "stale":
        await save_stale_disks(nemesis, damaged)
    nemesis.kill_nodes(nodes)
    nemesis.copy_disks(damaged, "current")
    for node in damaged:
        damage_disk(nemesis, node, damage)
    await nemesis.start_nodes(nodes)
    await expect_blocked_state(nemesis, "catalog" if "manager" in roles else "shards")
    [nodes] = await nemesis.select_nodes("all")
    nemesis.kill_nodes(nodes)
    nemesis.replace_disks(damaged, "current")
    await nemesis.start_cluster()


async def recover_managers(nemesis: Nemesis) -> None:
    leaders, followers = await nemesis.select_nodes("leader", "follower")
    nemesis.kill_nodes(leaders + followers)
    nemesis.wipe_disks(leaders + followers)
    await nemesis.cluster.wait_for_state("blocked")
    await nemesis.cluster.run_command("manager", "recover")
    await nemesis.players.wait_for_progress()


async def restart_cleanly(nemesis: Nemesis) -> None:
    await nemesis.cluster.run_command("down")
    running = [node["name"] for node in await nemesis.cluster.list_nodes(up=True)]
    nemesis.cluster.history.record_observation("interface", "nodes up after `down`", running, [[]])
    await nemesis.start_cluster()


async def restore_snapshot(nemesis: Nemesis) -> None:
    """The target has no unfinished action, so that every balance after the restore is known."""
    cluster = nemesis.cluster
    async with nemesis.players.pause_actions():
        target_id = await cluster.create_snapshot()
        await cluster.export_snapshot(target_id)
    await nemesis.players.wait_for_progress()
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
        nemesis.wipe_disks(nodes)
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


async def flood_gateway(nemesis: Nemesis) -> None:
    """One client pipelines payments and acknowledges none, until it is refused."""
    session, other = nemesis.random.sample(nemesis.players.sessions, 2)
    actions: list[Json] = [
        {"kind": "pay", "to": other.actor, "amount": 1},
        {"kind": "steal", "from": other.actor, "max_amount": 1},
    ]
    session.error_codes.clear()
    session.is_acknowledging = False
    count = 0
    while "overloaded" not in session.error_codes:
        if count > 2 * FLOOD_ACTION_COUNT:
            raise RunError(f"{count} unacknowledged actions were not refused as `overloaded`")
        for index in range(200 if session.is_synchronized() else 0):
            await session.submit_action(actions[index % 2])
            count += 1
        await asyncio.sleep(0.01)
    session.is_acknowledging = True


TARGETS = ("server", "store", "gateway", "follower", "leader", "machine", "leader_machine")

FAULTS: dict[str, Fault] = {
    **{
        f"{kind}_{target}": partial(disrupt_targets, steps=[(kind, target)])
        for kind in ("kill", "pause")
        for target in TARGETS
    },
    **{
        f"short_pause_{target}": partial(pause_briefly, target=target)
        for target in ("server", "leader_machine", "all")
    },
    **{f"random_pair_{index}": disrupt_random_pair for index in range(3)},
    **{
        f"{damage}_{target}": partial(restart_with_damage, damage=damage, target=target)
        for damage in ("wipe", "stale", "corrupt")
        for target in ("store", "leader")
    },
    **{
        f"{kind}_two_{name}": partial(remove_quorum, kind=kind, targets=targets)
        for kind in ("kill", "pause")
        for name, targets in [("managers", ("leader", "follower")), ("stores", ("store", "store"))]
    },
    "kill_all": kill_cluster,
    "kill_all_and_damage_disks": kill_cluster_and_damage_disks,
    "hide_current_replicas": hide_current_replicas,
    "stale_all_stores": partial(hide_current_disks, damage="stale", roles=("store",)),
    "stale_all_managers": partial(hide_current_disks, damage="stale", roles=("manager",)),
    "wipe_all_disks": partial(hide_current_disks, damage="wipe", roles=("store", "manager")),
    "recover_managers": recover_managers,
    "down_up": restart_cleanly,
    "restore": restore_snapshot,
    "full_snapshot": save_full_snapshot,
    "interrupt_full_snapshot": partial(interrupt_command, command="full_snapshot"),
    "interrupt_drain": partial(interrupt_command, command="drain"),
    "drain": drain_server,
    "add_server": add_server,
    "replace_machine": replace_machine,
    "migrate": migrate_players,
    "flood": flood_gateway,
}
