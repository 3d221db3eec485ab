"""Splits and merges of the zone in which the players crowd."""

import asyncio
from functools import partial

from ..cluster import wait_until
from ..nemesis import Fault, Nemesis
from ..players import CROWDED_ZONE

# Objects migrate between cells for a few seconds after the command has started.
MAX_FAILURE_DELAY_S = 2.5


async def divide_zone(nemesis: Nemesis, cell_count: int) -> None:
    """Leaves `CROWDED_ZONE` with `cell_count` cells, which `status` must then show."""
    cluster = nemesis.cluster

    async def has_owner_for_each_cell() -> bool:
        servers = await cluster.list_nodes(role="server", up=True)
        return sum(server["object_count"] > 0 for server in servers) >= cell_count

    # A server that has just rejoined has no shard yet, and so cannot host a cell.
    await wait_until(f"{cell_count} servers have objects", has_owner_for_each_cell)
    await cluster.run_command(*build_arguments(cell_count))
    zones = [z for z in (await cluster.get_status())["split_zones"] if z["zone"] == CROWDED_ZONE]
    observed = len(zones[0]["cells"]) if zones else 1
    cluster.history.record_observation("interface", "the zone's cells", observed, [cell_count])


def build_arguments(cell_count: int) -> list[object]:
    if cell_count == 1:
        return ["zone", "merge", CROWDED_ZONE]
    return ["zone", "split", CROWDED_ZONE, "--cells", cell_count]


async def split_zone(nemesis: Nemesis) -> None:
    """The zone stays split, so that later faults meet its cells."""
    for cell_count in (1, nemesis.random.randint(2, 4)):
        await divide_zone(nemesis, cell_count)
        await nemesis.players.wait_for_progress()


async def interrupt_division(nemesis: Nemesis, cell_counts: tuple[int, int], target: str) -> None:
    """Kills `target` during a split or a merge. The command may fail, but not its repeat."""
    await divide_zone(nemesis, cell_counts[0])
    [victims] = await nemesis.select_nodes(target)
    task = asyncio.create_task(nemesis.cluster.try_command(*build_arguments(cell_counts[1])))
    await asyncio.sleep(nemesis.random.uniform(0, MAX_FAILURE_DELAY_S))
    nemesis.kill_nodes(victims)
    await task
    await nemesis.repair_nodes()
    await nemesis.wait_until_healthy()
    await divide_zone(nemesis, cell_counts[1])


FAULTS: dict[str, Fault] = {
    "split_zone": split_zone,
    **{
        f"{name}_and_kill_{target}": partial(interrupt_division, cell_counts=counts, target=target)
        for name, counts in [("split", (1, 4)), ("merge", (4, 1))]
        for target in ("server", "leader_machine")
    },
}
