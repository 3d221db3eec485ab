"""An operator's `repair` commands. Each must apply exactly once, or at most once if it fails."""

import asyncio
from functools import partial

from ..background import freeze_world
from ..cluster import list_object_ids
from ..exports import PAYLOAD_TAG, list_different_objects
from ..history import Json
from ..nemesis import Fault, Nemesis
from .operations import crash_server

# The game does not use this currency, so only repairs change its balances.
CURRENCY = "1"
# What each command adds to the first and the second object, for each unit of its amount.
SIGNS = {"mint": (1, 0), "move": (-1, 1), "destroy": (-1, 0)}
ROUND_COUNT = 2
MAX_AMOUNT = 10**6
# A command takes about this long.
MAX_FAILURE_DELAY_S = 0.15
# A component's rows must fit in one frame.
MAX_PAYLOAD_SIZE = 8_000


def index_objects(records: list[Json]) -> dict[str, Json]:
    return {record["id"]: record for record in records if record["type"] == "object"}


async def read_balances(nemesis: Nemesis, ids: list[str]) -> list[int]:
    objects = index_objects(await nemesis.cluster.export_new_snapshot())
    return [objects[id_].get("currencies", {}).get(CURRENCY, 0) for id_ in ids]


async def repair_balances(nemesis: Nemesis, target: str) -> None:
    """Repairs two players, who act and migrate, and kills `target` during one of the commands."""
    cluster, random = nemesis.cluster, nemesis.random
    ids = [session.actor for session in random.sample(nemesis.players.sessions, 2)]
    options = (ids[0], "--currency", CURRENCY, "--amount")
    await cluster.run_command("repair", "mint", *options, 2 * ROUND_COUNT * MAX_AMOUNT)
    allowed = [await read_balances(nemesis, ids)]
    [victims] = await nemesis.select_nodes(target)
    interrupted_index = random.randrange(len(SIGNS) * ROUND_COUNT)
    for index, verb in enumerate([*SIGNS] * ROUND_COUNT):
        amount = random.randrange(1, MAX_AMOUNT)
        recipient = ("--to", ids[1]) if verb == "move" else ()
        task = asyncio.create_task(
            cluster.try_command("repair", verb, *options, amount, *recipient)
        )
        if index == interrupted_index:
            await asyncio.sleep(random.uniform(0, MAX_FAILURE_DELAY_S))
            nemesis.kill_nodes(victims)
        result = await task
        first, second = (sign * amount for sign in SIGNS[verb])
        applied = [[balances[0] + first, balances[1] + second] for balances in allowed]
        allowed = applied if result.exit_status == 0 else allowed + applied
    await nemesis.players.wait_for_progress()
    observed = await read_balances(nemesis, ids)
    cluster.history.record_observation("P5", "the balances after repairs", observed, allowed)
    cluster.history.record_observation("P6", "at most one repair fails", len(allowed) <= 2)


async def repair_chests(nemesis: Nemesis) -> None:
    """Repairs items and a payload. A rollback right after the commands must undo none of them."""
    cluster = nemesis.cluster
    earlier_id = await cluster.create_snapshot()
    earlier = index_objects(await cluster.export_snapshot(earlier_id))
    await nemesis.players.wait_for_progress()
    async with freeze_world(cluster, nemesis.players):
        records = await cluster.export_new_snapshot()
        objects = index_objects(records)
        source, target = [
            objects[id_]
            for id_ in list_object_ids(records, "chest")
            if id_ in earlier
            and objects[id_]["payload"] != earlier[id_]["payload"]
            and objects[id_]["payload"]["size"] <= MAX_PAYLOAD_SIZE
            and len(objects[id_]["items"]) >= 2
        ][:2]
        moved, destroyed = source["items"].pop(), source["items"].pop()
        target["items"].append(moved)
        source["payload"] = earlier[source["id"]]["payload"]
        for verb, *options in [
            ("move", "--to", target["id"], "--items", moved),
            ("destroy", "--items", destroyed),
            ("component", "--tag", PAYLOAD_TAG, "--from-snapshot", earlier_id),
        ]:
            await cluster.run_command("repair", verb, source["id"], *options)
        # The source has the gold, but no longer the item.
        options = ["--to", target["id"], "--amount", 1, "--items", moved]
        result = await cluster.try_command("repair", "move", source["id"], *options)
        cluster.history.record_observation(
            "interface", "an invalid repair", result.exit_status, [1]
        )
        await crash_server(nemesis)
        ids = list_different_objects(records, await cluster.export_new_snapshot())
        cluster.history.record_observation("P5", "objects that differ from the repairs", ids, [[]])


FAULTS: dict[str, Fault] = {
    **{
        f"repair_and_kill_{target}": partial(repair_balances, target=target)
        for target in ("server", "gateway", "leader_machine")
    },
    "repair_chests": repair_chests,
}
