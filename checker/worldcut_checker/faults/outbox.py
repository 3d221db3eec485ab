"""Players of `checker/game` publish events, and a service reads them, during another fault."""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncIterator, Coroutine
from functools import partial

from ..cluster import wait_until
from ..history import Json
from ..nemesis import Fault, Nemesis
from ..players import MAX_UNSETTLED_ACTIONS, TOKEN_OPTIONS
from ..session import Session
from . import damage, network, operations, overlaps, processes, storage, zones

# The object of zone 1. Operator actions use that of zone 0.
SERVICE_ACTOR = "1"
PUBLISH_PERIOD_S = 0.005
POLL_PERIOD_S = 0.003
MAX_UNSETTLED_READS = 256

_event_numbers = itertools.count()


class OutboxReader:
    """Polls each shard in turn, and acknowledges the events of provisional results."""

    def __init__(self, nemesis: Nemesis, token: str) -> None:
        self.session = Session(
            nemesis.cluster, SERVICE_ACTOR, token, nemesis.random, self._handle_value
        )
        self.shard_count = 1
        self.empty_shards: set[int] = set()
        self._acknowledged: dict[int, str] = {}

    async def poll_shards(self) -> None:
        for index in itertools.count():
            await asyncio.sleep(POLL_PERIOD_S)
            if self.session.count_unsettled_actions() < MAX_UNSETTLED_READS:
                shard = index % self.shard_count
                fields = {"shard": shard, "acknowledged": self._acknowledged.get(shard)}
                await self.session.submit_action({"kind": "read_events", **fields})

    def _handle_value(self, action: Json, value: Json) -> None:
        self.shard_count = value["shard_count"]
        if value["events"]:
            self._acknowledged[action["shard"]] = value["events"][-1]["id"]
        else:
            self.empty_shards.add(action["shard"])


async def publish_events(nemesis: Nemesis) -> None:
    for session in itertools.cycle(nemesis.players.sessions):
        await asyncio.sleep(PUBLISH_PERIOD_S)
        if session.count_unsettled_actions() < MAX_UNSETTLED_ACTIONS:
            await session.submit_action({"kind": "publish", "number": next(_event_numbers)})


@contextlib.asynccontextmanager
async def open_reader(nemesis: Nemesis) -> AsyncIterator[OutboxReader]:
    token = await nemesis.cluster.issue_token(SERVICE_ACTOR, "--service", "1", *TOKEN_OPTIONS)
    reader = OutboxReader(nemesis, token)
    async with run_in_background(reader.session.run()):
        yield reader


@contextlib.asynccontextmanager
async def run_in_background(coroutine: Coroutine[None, None, None]) -> AsyncIterator[None]:
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(coroutine)
        yield
        task.cancel()


async def drain_outboxes(nemesis: Nemesis, reader: OutboxReader) -> None:
    """Empties every outbox, so that `checks.outbox` can require every durable event."""

    async def is_drained() -> bool:
        return len(reader.empty_shards) == reader.shard_count

    async with run_in_background(reader.poll_shards()):
        await nemesis.players.settle_actions()
        # Every server has then heard of the snapshot with the last event.
        await nemesis.players.wait_for_progress()
        reader.empty_shards.clear()
        await wait_until("every outbox is empty", is_drained)
    await reader.session.wait_until_settled()


async def run_with_outbox(nemesis: Nemesis, fault: Fault) -> None:
    async with open_reader(nemesis) as reader:
        async with (
            run_in_background(reader.poll_shards()),
            run_in_background(publish_events(nemesis)),
        ):
            await nemesis.players.wait_for_progress()
            await fault(nemesis)
            await nemesis.repair_nodes()
            await nemesis.players.wait_for_progress()
        await drain_outboxes(nemesis, reader)


async def undo_restore(nemesis: Nemesis) -> None:
    """The reader's cursors come from a branch that never had the undelivered events."""

    async def publish_briefly() -> None:
        async with run_in_background(publish_events(nemesis)):
            await nemesis.players.wait_for_progress()

    async with open_reader(nemesis) as reader:
        earlier_id = await operations.create_restore_target(nemesis)
        await publish_briefly()
        later_id = await operations.create_restore_target(nemesis)
        await overlaps.restore_snapshot(nemesis, earlier_id)
        await publish_briefly()
        await drain_outboxes(nemesis, reader)
        await overlaps.restore_snapshot(nemesis, later_id)
        await drain_outboxes(nemesis, reader)


FAULTS: dict[str, Fault] = {
    f"outbox_{name}": partial(run_with_outbox, fault=module.FAULTS[name])
    for module, names in [
        (processes, ["kill_server", "pause_server", "kill_leader_machine", "kill_all"]),
        (network, ["isolate_leader_machine", "cut_server_leader"]),
        (damage, ["power_loss"]),
        (storage, ["fill_all_stores"]),
        (operations, ["down_up", "drain"]),
        (zones, ["split_and_kill_server"]),
    ]
    for name in names
}
FAULTS["outbox_undo_restore"] = undo_restore
