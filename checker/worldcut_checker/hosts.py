"""A network namespace and small file systems for each machine, so that the kernel causes faults.

The checker runs in namespaces of its own, where it is the machines' router. Nothing here is visible
outside them, and all of it ends with the last process.
"""

import asyncio
import contextlib
import ctypes
import os
import shutil
import socket
import subprocess
import sys
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

from .cluster import WORKLOAD_PATH, Cluster
from .history import Json

MACHINES = [f"machine-{index}" for index in range(4)]
DISKS_DIRECTORY = Path("/run/disks")
DISK_SIZE = "128m"
# Holds the pid of the process that has entered its namespaces. `exec` keeps the pid.
ISOLATED_PID_VARIABLE = "WORLDCUT_CHECKER_ISOLATED_PID"
PIDFD_GETFD_SYSCALL = 438

_libc = ctypes.CDLL(None)


def enter_namespaces() -> None:
    """Restarts this program in new user, network and mount namespaces, unless it is in them."""
    if os.environ.get(ISOLATED_PID_VARIABLE) != str(os.getpid()):
        os.environ[ISOLATED_PID_VARIABLE] = str(os.getpid())
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", "--mount", *sys.orig_argv])


def run_tool(*arguments: object) -> None:
    assert os.environ.get(ISOLATED_PID_VARIABLE) == str(os.getpid()), "call enter_namespaces first"
    subprocess.run([str(argument) for argument in arguments], check=True)


def get_address(machine: str, host_number: int = 2) -> str:
    """The router has `host_number` 1 on each machine's link."""
    return f"10.0.{MACHINES.index(machine)}.{host_number}"


def get_namespace_prefix(machine: str) -> list[str]:
    return ["nsenter", f"--net=/run/netns/{machine}"]


def create_network() -> None:
    run_tool("mount", "-t", "tmpfs", "tmpfs", "/run")
    run_tool("ip", "link", "set", "lo", "up")
    run_tool("sysctl", "--quiet", "net.ipv4.ip_forward=1")
    for machine in MACHINES:
        router, inside = get_address(machine, 1), get_namespace_prefix(machine)
        run_tool("ip", "netns", "add", machine)
        run_tool("ip", "link", "add", machine, "type", "veth", "peer", "eth0", "netns", machine)
        run_tool("ip", "address", "add", f"{router}/24", "dev", machine)
        run_tool("ip", "link", "set", machine, "up")
        run_tool(*inside, "ip", "address", "add", f"{get_address(machine)}/24", "dev", "eth0")
        for device in ("lo", "eth0"):
            run_tool(*inside, "ip", "link", "set", device, "up")
        run_tool(*inside, "ip", "route", "add", "default", "via", router)


class HostCluster(Cluster):
    """Starts each node in its machine's namespace. Other commands run on the router."""

    _machines: dict[str, str]

    def build_command_line(self, words: list[str]) -> list[str]:
        command_line = super().build_command_line(words)
        match words:
            case ["up", "--machine", machine, *_]:
                return get_namespace_prefix(machine) + command_line
            case ["node", "start", name]:
                return get_namespace_prefix(self._machines[name]) + command_line
            case _:
                return command_line

    async def create_world(self, options: list[str]) -> None:
        create_network()
        await self._create_directory("init", "--workload", WORKLOAD_PATH, *options)
        await self.start_missing_nodes()

    async def replace_directory(self, *command: object) -> None:
        """Keeps only the logs of the stopped nodes, and runs `command` with `--hosts`."""
        previous = self.directory.rename(self.history.directory / "disks" / "previous")
        self.created_snapshot_ids.clear()
        await self._create_directory(*command)
        shutil.copytree(previous / "logs", self.directory / "logs", dirs_exist_ok=True)

    async def _create_directory(self, *command: object) -> None:
        await self.run_command(*command, "--hosts", ",".join(map(get_address, MACHINES)))
        self.enable_fault_hooks()
        nodes = await self.list_nodes()
        self._machines = {node["name"]: node["machine"] for node in nodes}
        for node in nodes:
            disk, link = DISKS_DIRECTORY / node["name"], Path(node["data_directory"])
            run_tool("mount", "--mkdir", "-t", "tmpfs", "-o", f"size={DISK_SIZE}", "tmpfs", disk)
            link.parent.mkdir(exist_ok=True)
            (disk / "data").mkdir()
            link.symlink_to(disk / "data")

    async def start_machines(self, machines: list[str], *options: object) -> None:
        options = ("--detach", "--no-restart", *options)
        await asyncio.gather(*(self.run_command("up", "--machine", m, *options) for m in machines))

    async def start_missing_nodes(self) -> None:
        await self.start_machines(MACHINES)


@contextlib.contextmanager
def drop_packets(routes: list[tuple[list[Json], list[Json]]], *selectors: str) -> Iterator[None]:
    """Silently drops packets from the machines of each route's first nodes to its second's."""
    pairs = {
        (a["machine"], b["machine"]) for first, second in routes for a in first for b in second
    }
    rules = [("from", get_address(a), "to", get_address(b), *selectors) for a, b in pairs]
    for rule in rules:
        run_tool("ip", "rule", "add", *rule, "blackhole")
    try:
        yield
    finally:
        for rule in rules:
            run_tool("ip", "rule", "delete", *rule, "blackhole")


@contextlib.asynccontextmanager
async def fill_disks(nodes: list[Json]) -> AsyncIterator[None]:
    """Takes every free block in the file systems of `nodes`, also those that they free later."""
    paths = [DISKS_DIRECTORY / node["name"] / "ballast" for node in nodes]

    async def take_free_blocks() -> None:
        while True:
            for path in paths:
                with contextlib.suppress(OSError), path.open("ab", buffering=0) as file:
                    file.write(bytes(shutil.disk_usage(path).free))
            await asyncio.sleep(0.01)

    task = asyncio.create_task(take_free_blocks())
    try:
        yield
    finally:
        task.cancel()
        for path in paths:
            path.unlink(missing_ok=True)


def reset_connections(pidfd: int, node: Json) -> int:
    """Resets the TCP connections of a node, closes `pidfd`, and returns their count."""
    count = 0
    for path in Path(f"/proc/{node['pid']}/fd").iterdir():
        if (descriptor := _libc.syscall(PIDFD_GETFD_SYSCALL, pidfd, int(path.name), 0)) < 0:
            continue
        if is_tcp_connection(descriptor):
            # Connecting to the address family AF_UNSPEC, which is 0, sends RST.
            count += _libc.connect(descriptor, bytes(16), 16) == 0
        os.close(descriptor)
    os.close(pidfd)
    return count


def is_tcp_connection(descriptor: int) -> bool:
    family, length = ctypes.c_ushort(), ctypes.c_uint(2)
    is_connected = _libc.getpeername(descriptor, ctypes.byref(family), ctypes.byref(length)) == 0
    return bool(is_connected) and family.value == socket.AF_INET
