"""Disks that are slow or full. They may delay snapshots, but must not cause a rollback."""

import asyncio
from functools import partial

from ..cluster import wait_until
from ..history import Json
from ..nemesis import Fault, Nemesis
from .processes import LONG_FAULT_S, expect_no_progress


async def delay_syncs(nemesis: Nemesis, target: str, delay_ms: int) -> None:
    [nodes] = await nemesis.select_nodes(target)
    nemesis.set_hooks(nodes, {"slow_disk_ms": delay_ms})
    await asyncio.sleep(LONG_FAULT_S)
    await nemesis.players.wait_for_progress()


async def wait_for_disk_errors(nemesis: Nemesis, nodes: list[Json]) -> None:
    names = {node["name"] for node in nodes if node["role"] == "store"}

    async def has_errors() -> bool:
        stores = await nemesis.cluster.list_nodes(role="store")
        return names <= {store["name"] for store in stores if store["disk_error"]}

    await wait_until(f"`status` has a `disk_error` for {sorted(names)}", has_errors)


async def fill_one_disk(nemesis: Nemesis, target: str) -> None:
    [nodes] = await nemesis.select_nodes(target)
    nemesis.set_hooks(nodes, {"fill_disk": True})
    await wait_for_disk_errors(nemesis, nodes)
    await nemesis.players.wait_for_progress()


async def fill_all_disks(nemesis: Nemesis, role: str) -> None:
    """Nothing may become durable, and with working managers an earlier snapshot stays readable."""
    cluster = nemesis.cluster
    snapshot_id = await cluster.create_snapshot()
    await cluster.export_snapshot(snapshot_id)
    nodes = await cluster.list_nodes(role=role)
    nemesis.set_hooks(nodes, {"fill_disk": True})
    await wait_for_disk_errors(nemesis, nodes)
    await asyncio.sleep(0.5)
    await expect_no_progress(nemesis)
    if role == "store":
        await cluster.export_snapshot(snapshot_id)


FAULTS: dict[str, Fault] = {
    "slow_disks": partial(delay_syncs, target="all", delay_ms=300),
    "hung_disk": partial(delay_syncs, target="leader_machine", delay_ms=5_000),
    "fill_store": partial(fill_one_disk, target="store"),
    "fill_leader_machine": partial(fill_one_disk, target="leader_machine"),
    "fill_all_stores": partial(fill_all_disks, role="store"),
    "fill_all_managers": partial(fill_all_disks, role="manager"),
}
