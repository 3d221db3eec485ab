"""Live patches of `checker/game`, each with one failure in one stage. Each changes stored types."""

import asyncio
import base64
import contextlib
import copy
import shutil
import signal
from functools import partial
from pathlib import Path

from ..cluster import TIMEOUT_S, Cluster, RunError, wait_until
from ..disks import discard_unsynced
from ..exports import decode_varints
from ..history import Json
from ..nemesis import Fault, Nemesis, send_signal

# As the leader logs them.
STAGES = ("Preparing", "Pausing", "Checking", "Starting", "Retiring")
TARGETS = ("command", "leader", "server", "standby", "store", "gateway", "power", "partition")
# A stage ends with a commit, so it lasts at least this long.
MANAGER_SYNC_DELAY_MS = 60
LOG_POLL_PERIOD_S = 0.002
# A zone's row of this type has two varints: its release, and the number of patch steps that ran.
STEP_COUNT_TAG = 1005
RELEASE_PREFIX = "release-"


def install_next_release(cluster: Cluster) -> tuple[Cluster, int]:
    """Returns `cluster` with the binary of the next release, and that release's number."""
    is_original = not cluster.binary.name.startswith(RELEASE_PREFIX)
    number = 1 if is_original else int(cluster.binary.name.removeprefix(RELEASE_PREFIX)) + 1
    patched = copy.copy(cluster)
    patched.binary = cluster.history.directory / "disks" / f"{RELEASE_PREFIX}{number}"
    patched.binary.parent.mkdir(exist_ok=True)
    patched.binary.with_name(f"{RELEASE_PREFIX}{number - 3}").unlink(missing_ok=True)
    shutil.copy(cluster.binary, patched.binary)
    with patched.binary.open("ab") as file:
        file.write(b"RELEASE:" + number.to_bytes(8, "little"))
    return patched, number


def list_node_processes(cluster: Cluster) -> dict[int, str]:
    """Returns the name of each node's process by its pid, also for those that `status` omits."""
    names = {}
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError, ValueError, IndexError):
            words = path.read_text().split("\0")
            if words[2:5] == [str(cluster.directory), "node", "run"]:
                names[int(path.parent.name)] = words[5]
    return names


def kill_running_nodes(nemesis: Nemesis, nodes: list[Json]) -> None:
    """Unlike `Nemesis.kill_nodes`, this allows for standbys that start or exit meanwhile."""
    nemesis.record_disruption("kill", nodes)
    names = {node["name"] for node in nodes}
    while running := [it for it in list_node_processes(nemesis.cluster).items() if it[1] in names]:
        victims = [{"pid": pid, "name": it, "role": it.split("-")[0]} for pid, it in running]
        with contextlib.suppress(OSError, RunError):
            send_signal(nemesis.cluster, victims, signal.SIGKILL)
            return


async def wait_for_log_line(offsets: dict[Path, int], text: str) -> None:
    """Waits until one of the files in `offsets` has `text` after its offset."""
    try:
        async with asyncio.timeout(TIMEOUT_S):
            while not any(
                text.encode() in it.read_bytes()[start:] for it, start in offsets.items()
            ):
                await asyncio.sleep(LOG_POLL_PERIOD_S)
    except TimeoutError:
        raise RunError(f"no manager has logged {text!r} in {TIMEOUT_S} s") from None


async def select_victims(nemesis: Nemesis, target: str, old_names: set[str]) -> list[Json]:
    """Waits until a standby runs. `old_names` are those of the old build's servers."""
    nodes: list[Json] = []

    def is_standby(node: Json) -> bool:
        return node["role"] == "server" and node["name"] not in old_names

    async def has_standby() -> bool:
        nodes[:] = await nemesis.cluster.list_nodes()
        return any(is_standby(node) and node["pid"] for node in nodes)

    await wait_until("a standby runs", has_standby)
    if target in ("power", "command"):
        return nodes if target == "power" else []
    candidates = {
        "leader": [node for node in nodes if node.get("leader")],
        "standby": [node for node in nodes if is_standby(node) and node["pid"]],
        "server": [node for node in nodes if node.get("shard_count")],
        "partition": [node for node in nodes if node.get("shard_count")],
    }.get(target, [node for node in nodes if node["role"] == target])
    return [nemesis.random.choice(candidates)]


async def interrupt_patch(nemesis: Nemesis, patched: Cluster, stage: str, target: str) -> None:
    cluster = nemesis.cluster
    old_names = {node["name"] for node in await cluster.list_nodes(role="server")}
    command = asyncio.create_task(patched.try_command("patch", "prepare"))
    try:
        if stage != "Preparing":
            await command
        victims = await select_victims(nemesis, target, old_names)
        if stage != "Preparing":
            managers = await cluster.list_nodes(role="manager")
            nemesis.set_hooks(managers, {"slow_disk_ms": MANAGER_SYNC_DELAY_MS})
            logs = (cluster.directory / "logs").glob("manager-*.log")
            offsets = {path: path.stat().st_size for path in logs}
            command = asyncio.create_task(patched.try_command("patch", "activate"))
            await wait_for_log_line(offsets, f"the patch is in stage {stage}")
        if target == "partition":
            nemesis.record_disruption("partition", victims)
            # A retiring server may have exited.
            with contextlib.suppress(OSError, RunError):
                nemesis.set_hooks(victims, {"partition": "all"}, needs_effect=False)
        elif target == "power":
            command.cancel()
            await asyncio.wait([command])
            kill_running_nodes(nemesis, victims)
            discard_unsynced(victims, nemesis.random)
        elif victims:
            kill_running_nodes(nemesis, victims)
        if target not in ("command", "power"):
            await asyncio.wait([command], timeout=nemesis.random.choice([0.1, 1, 3]))
    finally:
        command.cancel()
        await asyncio.wait([command])
    if target not in ("command", "partition"):
        # A service manager may run either binary.
        await nemesis.random.choice([cluster, patched]).start_missing_nodes()


async def check_release(cluster: Cluster, number: int, old_build: str) -> None:
    """One new build must run, no other server, and its patch step exactly once in each zone."""
    counts: set[tuple[int, ...]] = set()

    async def has_only_new_servers() -> bool:
        servers = await cluster.list_nodes(role="server")
        running = {name for name in list_node_processes(cluster).values() if "server" in name}
        builds = {node["build"] for node in servers}
        is_one_build = len(builds) == 1 and not builds & {old_build, None}
        return is_one_build and running == {node["name"] for node in servers}

    async def has_run_steps() -> bool:
        newest = (await cluster.query_json("snapshot", "list"))[-1]
        zones = [it for it in await cluster.read_records(newest["id"]) if it.get("kind") == "zone"]
        counts.clear()
        for zone in zones:
            rows = [row["base64"] for row in zone["payload"] if row["tag"] == STEP_COUNT_TAG]
            counts.add(tuple(decode_varints(base64.b64decode(rows[0]))) if rows else (0, 0))
        return all(release == number for release, _ in counts)

    await wait_until("only the new build's servers run", has_only_new_servers)
    await wait_until("every zone has run the patch step", has_run_steps)
    subject = "the release and the number of patch steps of each zone"
    observed = [list(count) for count in sorted(counts)]
    cluster.history.record_observation("Patch", subject, observed, [[[number, number]]])


async def run_patch(nemesis: Nemesis, stage: str | None = None, target: str = "") -> None:
    cluster = nemesis.cluster
    old_build = (await cluster.list_nodes(role="server"))[0]["build"]
    patched, number = await asyncio.to_thread(install_next_release, cluster)
    cluster.history.record_event("patch")
    if stage:
        await interrupt_patch(nemesis, patched, stage, target)

    async def repeat_commands() -> bool:
        results = [await patched.try_command("patch", word) for word in ("prepare", "activate")]
        return all(result.exit_status == 0 for result in results)

    await wait_until("`patch prepare` and `patch activate` succeed", repeat_commands)
    cluster.binary = patched.binary
    await check_release(cluster, number, old_build)


FAULTS: dict[str, Fault] = {
    "patch": run_patch,
    **{
        f"patch_{stage.lower()}_{target}": partial(run_patch, stage=stage, target=target)
        for stage in STAGES
        for target in TARGETS
    },
}
