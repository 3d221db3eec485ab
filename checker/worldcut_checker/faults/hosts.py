"""Faults that the kernel causes, for a cluster on `hosts.HostCluster`."""

import asyncio
from functools import partial

from ..disks import discard_unsynced
from ..hosts import drop_packets, fill_disks, reset_connections
from ..nemesis import Fault, Nemesis, open_node_process
from . import operations, processes
from .network import outlast_partition
from .processes import LONG_FAULT_S, SHORT_FAULT_S, expect_no_progress
from .storage import wait_for_disk_errors

# The nodes listen on these ports, and dial from higher ones.
LISTENING_PORTS = ("ipproto", "tcp", "dport", "7400-16383")


async def isolate_host(nemesis: Nemesis, target: str, direction: str) -> None:
    nodes, others = await nemesis.select_nodes(target, "all")
    nemesis.record_disruption("partition", nodes)
    routes = {"inbound": [(others, nodes)], "outbound": [(nodes, others)]}
    with drop_packets(routes.get(direction, routes["inbound"] + routes["outbound"])):
        await outlast_partition(nemesis)


async def isolate_briefly(nemesis: Nemesis) -> None:
    nodes, others = await nemesis.select_nodes("leader_machine", "all")
    with drop_packets([(nodes, others), (others, nodes)]):
        await asyncio.sleep(SHORT_FAULT_S)


async def block_ports(nemesis: Nemesis) -> None:
    """A firewall: the host can dial the others, and they cannot dial it."""
    nodes, others = await nemesis.select_nodes("machine", "all")
    nemesis.record_disruption("partition", nodes)
    with drop_packets([(others, nodes)], *LISTENING_PORTS):
        await outlast_partition(nemesis)


async def cut_link(nemesis: Nemesis, target: str) -> None:
    first, second = await nemesis.select_nodes(target, "machine")
    nemesis.record_disruption("partition", first + second)
    with drop_packets([(first, second), (second, first)]):
        await outlast_partition(nemesis)


async def cut_host_power(nemesis: Nemesis) -> None:
    """Its peers get no FIN or RST, and it returns without its unsynced writes."""
    nodes, others = await nemesis.select_nodes("machine", "all")
    with drop_packets([(nodes, others), (others, nodes)]):
        nemesis.kill_nodes(nodes)
        discard_unsynced(nodes, nemesis.random)
        await outlast_partition(nemesis)


async def reset_all_connections(nemesis: Nemesis) -> None:
    [nodes] = await nemesis.select_nodes("all")
    nemesis.record_disruption("reset", nodes)
    count = 0
    for _ in range(5):
        count += sum(reset_connections(open_node_process(nemesis.cluster, n), n) for n in nodes)
        await asyncio.sleep(nemesis.random.uniform(0.3, 0.6))
    nemesis.cluster.history.record_observation("coverage", f"{count} resets", count > 0)


async def fill_host(nemesis: Nemesis) -> None:
    [machine] = await nemesis.select_nodes("leader_machine")
    nodes = [node for node in machine if node["role"] in ("store", "manager")]
    async with fill_disks(nodes):
        await wait_for_disk_errors(nemesis, nodes)
        await asyncio.sleep(LONG_FAULT_S)
        await nemesis.players.wait_for_progress()


async def fill_all_stores(nemesis: Nemesis) -> None:
    """The stores restart with the torn records that `ENOSPC` left, and then a server fails."""
    stores = await nemesis.cluster.list_nodes(role="store")
    async with fill_disks(stores):
        await wait_for_disk_errors(nemesis, stores)
        await expect_no_progress(nemesis)
        nemesis.kill_nodes(stores)
        await nemesis.start_nodes(stores)
        [servers] = await nemesis.select_nodes("server")
        nemesis.kill_nodes(servers)
        await asyncio.sleep(1)


FAULTS: dict[str, Fault] = {
    **{
        f"drop_{direction}_{target}": partial(isolate_host, target=target, direction=direction)
        for direction in ("all", "inbound", "outbound")
        for target in ("machine", "leader_machine")
    },
    "drop_briefly": isolate_briefly,
    "block_ports": block_ports,
    "cut_machine_machine": partial(cut_link, target="machine"),
    "cut_leader_machine_machine": partial(cut_link, target="leader_machine"),
    "power_loss_machine": cut_host_power,
    "reset_connections": reset_all_connections,
    "fill_host": fill_host,
    "fill_all_stores": fill_all_stores,
    **{name: processes.FAULTS[name] for name in ("kill_machine", "pause_machine", "kill_all")},
    **{name: operations.FAULTS[name] for name in ("down_up", "compare_memory_with_archive")},
}
