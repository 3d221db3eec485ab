"""The command line: each command's effect and output."""

import asyncio
import signal
from pathlib import Path

from ..checks.shapes import BENCH_REPORT, STATUS, has_shape
from ..cluster import TIMEOUT_S, WORKLOAD_PATH, Cluster, parse_output, wait_until
from ..history import Json
from ..nemesis import send_signal
from .world import World

KINDS = {"character", "chest", "shop", "bank_account"}
# A script needs a moment between reading an id and using it. Many snapshots complete in this time.
SCRIPT_DELAY_S = 1.0


def check_first_status(world: World, status: Json) -> None:
    """`status` was read as soon as `up --detach` had returned."""
    world.expect("the shape of `status`", has_shape(status, STATUS))
    world.expect("the state after `up --detach`", status["state"], "running")
    nodes = status["nodes"]
    world.expect("each node is its own process", len({node["pid"] for node in nodes}), len(nodes))
    world.expect("leaders", sum(node.get("leader", False) for node in nodes), 1)
    object_count = sum(record["type"] == "object" for record in world.records)
    observed_count = sum(node.get("object_count", 0) for node in nodes)
    world.expect("objects in `status` and in an export", observed_count, object_count)
    world.expect("kinds", {record.get("kind") for record in world.records} >= KINDS)
    paths = [path for node in nodes for path in Path(node["data_directory"]).rglob("*")]
    strays = [path.name for path in paths if path.suffix in (".toml", ".pem", ".key", ".secret")]
    world.expect("configuration or credentials in data directories", strays, [])


async def check_listings(world: World) -> None:
    cluster = world.cluster
    world.expect("`status` prints a table", "server-0" in await cluster.run_command("status"))
    await cluster.create_snapshot("--name", "listed")
    world.expect("the list has names", "listed" in await cluster.run_command("snapshot", "list"))
    dashboard = (await cluster.get_status())["dashboard"]
    world.expect("the dashboard", cluster.fetch_http_status(dashboard), 200, 401)
    world.expect(
        "the API without a credential", cluster.fetch_http_status(f"{dashboard}/api/status"), 401
    )


async def check_snapshot_commands(world: World) -> None:
    cluster = world.cluster
    ids = [await cluster.create_snapshot(), await cluster.create_snapshot("--full")]
    await asyncio.sleep(SCRIPT_DELAY_S)
    # `status` pins nothing, so both commands must end within `store.merge_delay_ms` of it.
    newest_id = (await cluster.get_status())["newest_complete_snapshot"]
    await asyncio.sleep(2 * SCRIPT_DELAY_S)
    verification = cluster.run_command("snapshot", "verify", newest_id)
    await asyncio.gather(cluster.export_snapshot(newest_id), verification)
    listed_ids = [snapshot["id"] for snapshot in await cluster.query_json("snapshot", "list")]
    world.expect("created snapshots are listed", set(ids) <= set(listed_ids))
    await asyncio.sleep(SCRIPT_DELAY_S)
    for snapshot_id in [*reversed(ids), max(listed_ids)]:
        await cluster.export_snapshot(snapshot_id)
        await cluster.run_command("snapshot", "verify", snapshot_id)
    with_payload = await cluster.read_records(max(listed_ids))
    records = await cluster.read_records(max(listed_ids), "--no-payload")
    payloads = [record.pop("payload", None) for record in with_payload]
    world.expect("an export has payloads", any(payloads))
    world.expect("`--no-payload` omits only payloads", with_payload == records)


async def check_migration(world: World) -> None:
    actor, client = await world.connect_new_player()
    holdings = await client.get_holdings()
    chest = next(record["id"] for record in world.records if record.get("kind") == "chest")
    for object_id, server in [(actor, "server-3"), (actor, "server-3"), (chest, "server-4")]:
        await world.cluster.run_command("migrate", "--object", object_id, "--to-server", server)
        record = await world.find_object(object_id)
        world.expect("after `migrate`", (record["server"], record["migrating"]), (server, False))
    world.expect("holdings after `migrate`", await client.get_holdings(), holdings)


async def check_automatic_restart(world: World) -> None:
    cluster = world.cluster
    nodes = await cluster.list_nodes(machine="machine-1")
    send_signal(cluster, nodes, signal.SIGKILL)

    async def is_restarted() -> bool:
        return len(await cluster.list_nodes(machine="machine-1", up=True)) == len(nodes)

    await wait_until("the supervisor has restarted machine-1", is_restarted)
    await cluster.wait_for_state("running")
    before = await cluster.get_status()
    await cluster.run_command("up", "--detach")
    after = await cluster.get_status()
    pids = [[node["pid"] for node in status["nodes"]] for status in (before, after)]
    world.expect("`up` leaves running nodes alone", pids[1], pids[0])
    await cluster.run_command("down")
    await cluster.run_command("up", "--detach")
    urls = sorted((await cluster.get_status())["gateways"])
    world.expect("addresses after `down` and `up`", urls, sorted(before["gateways"]))


async def check_foreground_commands(cluster: Cluster) -> None:
    """`demo` creates a world, and `up` resumes it. A signal stops each."""
    for command, number in [("demo", signal.SIGINT), ("up", signal.SIGTERM)]:
        process = await cluster.start_command(command)
        assert process.stdout
        try:
            async with asyncio.timeout(TIMEOUT_S):
                while (line := await process.stdout.readline()) and b"http://" not in line:
                    pass
                state = (await cluster.get_status())["state"]
                process.send_signal(number)
                await process.communicate()
        finally:
            if process.returncode is None:
                process.kill()
        observed = (bool(line), state, process.returncode, await cluster.list_nodes(up=True))
        subject = f"`{command}`: dashboard printed, state, exit status, nodes left"
        cluster.history.record_observation(
            "interface", subject, observed, [(True, "running", 0, [])]
        )


async def check_init(cluster: Cluster) -> None:
    """Loopback addresses stand for machines."""
    hosts = [f"127.0.0.{index}" for index in range(101, 105)]
    await cluster.run_command("init", "--workload", WORKLOAD_PATH, "--hosts", ",".join(hosts))
    machines = [f"machine-{index}" for index in range(len(hosts))]
    await asyncio.gather(*(cluster.run_command("up", "--detach", "--machine", m) for m in machines))
    await cluster.wait_for_state("running")
    await cluster.run_command("snapshot", "verify", await cluster.create_snapshot())
    await cluster.run_command("down")


async def check_bench(cluster: Cluster) -> None:
    """Whether the run is valid depends on the machine's speed, but its report must be coherent."""
    event = 'event=[{at_s=3,kind="kill",target="server:1",duration_s=0.5}]'
    result = await cluster.try_command("bench", WORKLOAD_PATH, "--json", "--set", event)
    report = parse_output(result.stdout or "{}")
    record_observation = cluster.history.record_observation
    if has_report := has_shape(report, BENCH_REPORT):
        observed = (report["valid"], bool(report["violations"]), result.exit_status)
        subject = "`valid`, `violations` and the exit status agree"
        record_observation("interface", subject, observed, [(True, False, 0), (False, True, 1)])
    record_observation("interface", f"the shape of the report: {result}", has_report)
    record_observation("interface", "`bench` removes its cluster", not cluster.directory.exists())
