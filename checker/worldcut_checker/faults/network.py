"""Partitions and message loss through the fault hooks. Clients and tools reach every node."""

import asyncio
from functools import partial

from ..background import QUIET_LOAD, override_load
from ..history import Json
from ..nemesis import Fault, Nemesis
from .processes import LONG_FAULT_S, SHORT_FAULT_S

FIRST_BAN_S = 10
# Longer than a few snapshot intervals, and too short for any failure detector.
CUT_DELAY_S = 0.25
CUT_DELAY_COUNT = 8
SILENT_LOAD = QUIET_LOAD | {"view_updates_per_s": 0}


def build_partition(peers: list[Json]) -> Json:
    ids = [{"role": peer["role"], "index": int(peer["name"].split("-")[1])} for peer in peers]
    return {"partition": {"nodes": ids}}


def separate_nodes(nemesis: Nemesis, first: list[Json], second: list[Json]) -> None:
    nemesis.set_hooks(first, build_partition(second))
    nemesis.set_hooks(second, build_partition(first))


async def outlast_partition(nemesis: Nemesis) -> None:
    """The world must continue while the partition lasts."""
    await asyncio.sleep(LONG_FAULT_S)
    await nemesis.players.wait_for_progress()


async def isolate_target(nemesis: Nemesis, target: str) -> None:
    nodes, others = await nemesis.select_nodes(target, "all")
    nemesis.record_disruption("partition", nodes)
    separate_nodes(nemesis, nodes, others)
    await outlast_partition(nemesis)


async def isolate_briefly(nemesis: Nemesis, target: str) -> None:
    nodes, others = await nemesis.select_nodes(target, "all")
    separate_nodes(nemesis, nodes, others)
    await asyncio.sleep(SHORT_FAULT_S)


async def mute_target(nemesis: Nemesis, target: str) -> None:
    """The target receives everything, and all that it sends is lost."""
    [nodes] = await nemesis.select_nodes(target)
    nemesis.record_disruption("partition", nodes)
    nemesis.set_hooks(nodes, {"slow_net": {"loss_fraction": 1.0}})
    await outlast_partition(nemesis)


async def cut_link(nemesis: Nemesis, targets: tuple[str, str]) -> None:
    """Two nodes cannot reach each other, but both reach all others."""
    first, second = await nemesis.select_nodes(*targets)
    nemesis.record_disruption("partition", first + second)
    separate_nodes(nemesis, first, second)
    await outlast_partition(nemesis)


async def separate_router(nemesis: Nemesis) -> None:
    """One gateway cannot reach the others. They exchange messages only if several run a router."""
    [gateway] = await nemesis.select_nodes("gateway")
    gateways = await nemesis.cluster.list_nodes(role="gateway")
    nemesis.record_disruption("partition", gateways)
    separate_nodes(nemesis, gateway, [it for it in gateways if it["name"] != gateway[0]["name"]])
    await outlast_partition(nemesis)


async def outlast_readmission(nemesis: Nemesis) -> None:
    """A partial partition that outlasts the first ban must still cost only one rollback."""
    await cut_link(nemesis, ("server", "server"))
    await asyncio.sleep(FIRST_BAN_S + LONG_FAULT_S)
    await outlast_partition(nemesis)


async def split_in_half(nemesis: Nemesis) -> None:
    """Neither half has a quorum of every replica group, so progress is due only after the heal."""
    first, second, others = await nemesis.select_nodes("machine", "machine", "all")
    nemesis.record_disruption("partition", first + second + others)
    separate_nodes(nemesis, first + second, others)
    await asyncio.sleep(2 * LONG_FAULT_S)


async def lose_messages(nemesis: Nemesis) -> None:
    [nodes] = await nemesis.select_nodes("all")
    nemesis.set_hooks(nodes, {"slow_net": {"delay_ms": 10, "loss_fraction": 0.05}})
    await outlast_partition(nemesis)


async def delay_cuts(nemesis: Nemesis) -> None:
    """A server misses the leader's cuts, so only its gateways can tell it what clients have seen.

    No message passes between servers, since any would announce the cut too.
    """
    cluster, players = nemesis.cluster, nemesis.players
    async with players.pause_actions(), override_load(cluster, SILENT_LOAD):
        for _ in range(CUT_DELAY_COUNT):
            servers, leaders = await nemesis.select_nodes("server", "leader")
            separate_nodes(nemesis, servers, leaders)
            for session in players.sessions * 3:
                await session.submit_action({"kind": "inspect"})
                await asyncio.sleep(CUT_DELAY_S / (3 * len(players.sessions)))
            # `clear_hooks` would run `status` first, and so lengthen the partition.
            nemesis.set_hooks(servers + leaders, {})
            await asyncio.sleep(CUT_DELAY_S)


LINKS = [
    ("server", "server"),
    ("server", "leader"),
    ("server", "store"),
    ("server", "gateway"),
    ("leader", "follower"),
    ("leader", "store"),
    ("leader", "gateway"),
]

FAULTS: dict[str, Fault] = {
    **{
        f"{verb}_{target}": partial(fault, target=target)
        for verb, fault in [("isolate", isolate_target), ("mute", mute_target)]
        for target in ("server", "store", "gateway", "minority", "leader_machine")
    },
    "short_isolate_machine": partial(isolate_briefly, target="machine"),
    **{"cut_{}_{}".format(*targets): partial(cut_link, targets=targets) for targets in LINKS},
    "lasting_partial_partition": outlast_readmission,
    "split_in_half": split_in_half,
    "lose_messages": lose_messages,
    "delay_cuts": delay_cuts,
}
ROUTER_FAULTS: dict[str, Fault] = {"cut_gateway_gateway": separate_router}
