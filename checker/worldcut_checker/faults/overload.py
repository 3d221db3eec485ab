"""More work than the cluster can do. It must refuse some, with bounded memory."""

import asyncio
import contextlib
import os
import re
from functools import partial
from pathlib import Path

from ..background import override_load, set_load
from ..client import describe_answer, open_client
from ..cluster import RunError, wait_until
from ..history import History, Json
from ..nemesis import Fault, Nemesis

# More than a gateway accepts without an acknowledgement.
FLOOD_ACTION_COUNT = 20_000
UNREAD_ACTION_COUNT = 10_000
HEAVY_LOAD = {"simulation_messages_per_s": 600_000, "migrations_per_min": 0}
# Several times what one core can do, with or without routers.
SATURATING_LOAD = {"simulation_messages_per_s": 3_000_000, "tick_cpu_ms": 20}
SATURATION_S = 10.0
MEMORY_PERIOD_S = 5.0
STABLE_PERIOD_COUNT = 3
MAX_MEMORY_SAMPLE_COUNT = 24
MAX_MEMORY_GROWTH_BYTES = 2 << 20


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


async def stop_reading(nemesis: Nemesis) -> None:
    """One client pipelines actions and reads nothing, while the others must make progress."""
    actor = nemesis.players.take_idle_character()
    async with open_client(nemesis.cluster, actor) as client:
        client.connection.pause_reading()
        for index in range(UNREAD_ACTION_COUNT):
            await client.send_action({"kind": "inspect"})
            if index % 100 == 0:
                await asyncio.sleep(0.01)
        await nemesis.players.wait_for_progress()


def read_peak_bytes(node: Json) -> int:
    status = Path(f"/proc/{node['pid']}/status").read_text()
    return int(re.findall(r"VmHWM:\s+(\d+) kB", status)[0]) << 10


def reset_peak_bytes(node: Json) -> None:
    Path(f"/proc/{node['pid']}/clear_refs").write_text("5")


async def wait_for_stable_memory(history: History, nodes: list[Json]) -> None:
    """Compares peaks, because resident memory swings by tens of MB as queues fill and drain."""
    for node in nodes:
        reset_peak_bytes(node)
    samples: list[dict[str, int]] = []
    for _ in range(MAX_MEMORY_SAMPLE_COUNT):
        samples.append({node["name"]: read_peak_bytes(node) for node in nodes})
        history.record_event("memory", peak_bytes=samples[-1])
        if len(samples) > STABLE_PERIOD_COUNT:
            first, last = samples[-1 - STABLE_PERIOD_COUNT], samples[-1]
            if all(last[name] - first[name] <= MAX_MEMORY_GROWTH_BYTES for name in last):
                return
        await asyncio.sleep(MEMORY_PERIOD_S)
    raise RunError(f"peak memory kept growing under overload, from {samples[0]} to {samples[-1]}")


async def fill_queues(nemesis: Nemesis) -> None:
    """Pauses a server under a heavy load, and the managers, so that nobody removes that server."""
    cluster = nemesis.cluster
    actor = nemesis.players.take_idle_character()
    nodes = await cluster.list_nodes()
    # Tick gaps under this load are the game's.
    nemesis.record_disruption("overload", nodes)
    async with override_load(cluster, HEAVY_LOAD), open_client(cluster, actor) as client:
        records = await cluster.export_new_snapshot()
        owner = next(record["server"] for record in records if record.get("id") == actor)
        server = next(node for node in nodes if node.get("shard_count") and node["name"] != owner)
        nemesis.pause_nodes([server, *(node for node in nodes if node["role"] == "manager")])

        async def is_refused() -> bool:
            return describe_answer(await client.run_action({"kind": "inspect"})) == "overloaded"

        await wait_until("an action is refused as `overloaded`", is_refused)
        await wait_for_stable_memory(cluster.history, nodes)
        nemesis.resume_nodes()
        await nemesis.players.wait_for_progress()


def set_affinity(nodes: list[Json], cores: set[int]) -> None:
    for node in nodes:
        for path in Path(f"/proc/{node['pid']}/task").iterdir():
            # A thread may exit after it was listed.
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(path.name), cores)


async def saturate_host(nemesis: Nemesis, target: str | None) -> None:
    """All nodes share one core under `SATURATING_LOAD`, and then any `target` is killed."""
    cluster, cores = nemesis.cluster, os.sched_getaffinity(0)
    nodes = await cluster.list_nodes()
    [victims] = await nemesis.select_nodes(target) if target else [[]]
    nemesis.record_disruption("overload", nodes)
    async with override_load(cluster, SATURATING_LOAD):
        set_affinity(nodes, {nemesis.random.choice(sorted(cores))})
        await asyncio.sleep(SATURATION_S)
        nemesis.kill_nodes(victims)
        victim_pids = {node["pid"] for node in victims}
        await nemesis.players.wait_for_progress()
        set_affinity([node for node in nodes if node["pid"] not in victim_pids], cores)
    # An overloaded server may have refused to pass the normal load on to its zones.
    await nemesis.players.wait_for_progress()
    await set_load(cluster, {})


FAULTS: dict[str, Fault] = {
    "flood": flood_gateway,
    "stop_reading": stop_reading,
    "overload": fill_queues,
}
# Their real-time threads also delay any other process that is scheduled on the same core.
SATURATION_FAULTS: dict[str, Fault] = {
    "saturate": partial(saturate_host, target=None),
    "saturate_and_kill_server": partial(saturate_host, target="server"),
}
