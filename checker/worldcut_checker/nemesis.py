"""The operations from which faults are composed: signals to nodes, and their fault hooks."""

import asyncio
import json
import os
import re
import select
import signal
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

from .cluster import TIMEOUT_S, Cluster, RunError, wait_until
from .history import Json
from .hook_effects import HookEffects
from .players import Players

# These outlast their cause. `checks.timeline` requires that each had one.
LASTING_WARNING = re.compile("corrupt blocks|quarantined")
# In the checker's world the rows that are never evicted take about 400 bytes for each object.
MAX_HOT_BYTES_PER_OBJECT = 500
# The cold rows of the players and of the other objects that are in use on one server.
MAX_PINNED_BYTES = 32_000


def list_fault_warnings(status: Json) -> list[str]:
    """Returns the warnings that must end once every fault has ended."""
    # Rows that are in use, or that every object keeps in memory, can exceed a low limit.
    excused = tuple(
        f"{node['name']} exceeds server.max_resident_bytes"
        for node in status["nodes"]
        if 2 * node.get("nonresident_object_count", 0) > node.get("object_count", 0)
        and node["resident_bytes"]
        <= MAX_HOT_BYTES_PER_OBJECT * node["object_count"] + MAX_PINNED_BYTES
    )
    warnings = (text for text in status["warnings"] if not LASTING_WARNING.search(text))
    return [text for text in warnings if not text.startswith(excused)]


def open_node_process(cluster: Cluster, node: Json) -> int:
    """Returns a pidfd for `node`, after checking that its pid belongs to this cluster."""
    if node["pid"] is None:
        raise RunError(f"{node['name']} is down, although no fault stopped it")
    descriptor = os.pidfd_open(node["pid"])
    arguments = Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")
    if str(cluster.directory) not in arguments or node["name"] not in arguments:
        os.close(descriptor)
        raise RunError(f"pid {node['pid']} is not {node['name']}: its arguments are {arguments}")
    return descriptor


def send_signal(cluster: Cluster, nodes: list[Json], number: signal.Signals) -> None:
    """Signals all `nodes` at once. After SIGKILL or SIGABRT it waits until they have exited."""
    # Managers come first, or a delay between two signals would let them react to the others.
    nodes = sorted(nodes, key=lambda node: node["role"] != "manager")
    descriptors = [open_node_process(cluster, node) for node in nodes]
    for descriptor in descriptors:
        signal.pidfd_send_signal(descriptor, number)
    for descriptor in descriptors:
        is_fatal = number in (signal.SIGKILL, signal.SIGABRT)
        has_survived = is_fatal and not select.select([descriptor], [], [], TIMEOUT_S)[0]
        os.close(descriptor)
        if has_survived:
            raise RunError(f"a node has survived {number.name} for {TIMEOUT_S} s")


@dataclass
class Nemesis:
    cluster: Cluster
    players: Players
    random: Random
    # A sender of requests, and the object, for each quarantine that has not been released.
    quarantines: list[tuple[str, str]] = field(default_factory=list)
    hook_effects: HookEffects = field(default_factory=HookEffects)
    _paused: list[Json] = field(default_factory=list)
    _killed: list[Json] = field(default_factory=list)

    async def select_nodes(self, *targets: str) -> list[list[Json]]:
        """Returns disjoint random nodes for each of `targets`.

        A target is a role, `leader`, `follower`, `machine`, `leader_machine` or `all`. It can also
        be the largest `minority` of the voters, one more as `majority`, or the smallest `quorum`,
        with the leader first. The last two differ only for an even number of voters.
        """
        nodes = await self.cluster.list_nodes()
        self.random.shuffle(nodes)
        # Servers that own shards come first, because only their loss causes a rollback.
        nodes.sort(key=lambda node: node.get("shard_count") == 0)
        voter_count = self.cluster.read_voter_count()
        target_sizes = {
            "minority": (voter_count - 1) // 2,
            "majority": (voter_count + 1) // 2,
            "quorum": voter_count // 2 + 1,
        }
        selections = []
        for target in targets:
            selection = [node for node in nodes if matches_target(node, target)]
            if not selection:
                raise RunError(f"`status` lists no node for the target {target}")
            if target.endswith("machine"):
                selection = [node for node in nodes if node["machine"] == selection[0]["machine"]]
            elif target in target_sizes:
                selection.sort(key=lambda node: not node["leader"])
                selection = selection[: target_sizes[target]]
            elif target != "all":
                selection = selection[:1]
            selections.append(selection)
            nodes = [node for node in nodes if node not in selection]
        return selections

    def record_disruption(self, kind: str, nodes: list[Json]) -> None:
        """`checks.timeline` derives from `kind` what the disruption may cost."""
        summaries = [{key: node[key] for key in ("name", "role", "pid")} for node in nodes]
        self.cluster.history.record_event("disruption", kind=kind, nodes=summaries)

    def kill_nodes(self, nodes: list[Json], number: signal.Signals = signal.SIGKILL) -> None:
        self.record_disruption("kill", nodes)
        send_signal(self.cluster, nodes, number)
        self._killed += nodes

    def pause_nodes(self, nodes: list[Json], kind: str = "pause") -> None:
        self.record_disruption(kind, nodes)
        send_signal(self.cluster, nodes, signal.SIGSTOP)
        self._paused += nodes

    def resume_nodes(self, nodes: list[Json] | None = None) -> None:
        """Resumes `nodes`, by default all that are paused."""
        nodes = nodes or self._paused
        self._paused = [node for node in self._paused if node not in nodes]
        send_signal(self.cluster, nodes, signal.SIGCONT)

    def set_hooks(self, nodes: list[Json], faults: Json, needs_effect: bool = True) -> None:
        """Replaces the fault hooks of running `nodes`; see checker/README.md.

        With `needs_effect`, the fault does not end until each hook has taken effect in some node.
        """
        if needs_effect:
            logs = [self.cluster.directory / "logs" / f"{node['name']}.log" for node in nodes]
            self.hook_effects.expect_effects(logs, faults)
        for node in nodes:
            path = self.cluster.directory / "run" / f"{node['name']}.faults"
            path.with_suffix(".new").write_text(json.dumps(faults))
            path.with_suffix(".new").rename(path)
        send_signal(self.cluster, nodes, signal.SIGURG)

    async def clear_hooks(self) -> None:
        paths = list(self.cluster.directory.glob("run/*.faults"))
        for path in paths:
            path.unlink()
        if paths:
            send_signal(self.cluster, await self.cluster.list_nodes(up=True), signal.SIGURG)

    async def start_nodes(self, nodes: list[Json]) -> None:
        self.forget_nodes(nodes)
        commands = (self.cluster.run_command("node", "start", node["name"]) for node in nodes)
        await asyncio.gather(*commands)

    def forget_nodes(self, nodes: list[Json]) -> None:
        """Excludes killed `nodes` from `repair_nodes`."""
        self._killed = [node for node in self._killed if node not in nodes]

    async def start_cluster(self) -> None:
        self._killed = []
        await self.cluster.start_missing_nodes()

    async def repair_nodes(self) -> None:
        self.resume_nodes()
        await self.hook_effects.wait_for_effects()
        await self.clear_hooks()
        await self.start_nodes(self._killed)

    async def end_probations(self, warnings: list[str]) -> None:
        """Acts as an operator does after a repair. Otherwise each fault would lengthen the wait."""
        for text in warnings:
            if text.startswith("on probation"):
                for name in re.findall(r"server-\d+", text):
                    await self.cluster.try_command("server", "undrain", name)

    async def is_healthy(self) -> bool:
        status = await self.cluster.get_status()
        warnings = list_fault_warnings(status)
        await self.end_probations(warnings)
        voter_count = sum(node.get("voter", False) for node in status["nodes"])
        is_complete = voter_count == self.cluster.read_voter_count()
        is_running = status["state"] == "running" and not warnings
        return is_running and is_complete and await self.has_intact_replicas()

    async def has_intact_replicas(self) -> bool:
        newest = (await self.cluster.query_json("snapshot", "list"))[-1]
        arguments = ("snapshot", "verify", newest["id"], "--json")
        return (await self.cluster.try_command(*arguments)).exit_status == 0

    async def wait_until_healthy(self) -> None:
        """Waits for progress, for every node to rejoin, and for three intact replicas."""
        await self.players.wait_for_progress()
        await wait_until(
            "`status` has all voters and no warning, and `snapshot verify` passes", self.is_healthy
        )


Fault = Callable[[Nemesis], Awaitable[None]]


def matches_target(node: Json, target: str) -> bool:
    match target:
        case "all" | "machine":
            return True
        case "leader" | "leader_machine":
            return bool(node.get("leader"))
        case "minority" | "majority" | "quorum":
            return bool(node.get("voter"))
        case "follower":
            return bool(node.get("voter")) and not node["leader"]
        case _:
            return bool(node["role"] == target)
