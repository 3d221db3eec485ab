"""Every player subscribes, chats and sends inputs during another fault."""

import asyncio
import itertools
from functools import partial

from ..cluster import wait_until
from ..history import Json
from ..nemesis import Fault, Nemesis
from ..players import MAX_UNSETTLED_ACTIONS
from ..session import Session
from ..watcher import QUOTES, Watcher
from . import operations, processes, zones

SEND_PERIOD_S = 0.02

_line_numbers = itertools.count(1)


async def send_messages(nemesis: Nemesis) -> None:
    players = nemesis.players
    for session in itertools.cycle(players.sessions):
        await asyncio.sleep(SEND_PERIOD_S)
        await session.send_input()
        # The other fault may wait for a moment in which no action is open.
        if not players.is_paused and session.count_unsettled_actions() < MAX_UNSETTLED_ACTIONS:
            number = next(_line_numbers)
            await session.submit_action({"kind": "say", "text": str(number)})
            quote = {"price": number % 7, "quantity": number % 3}
            await session.submit_action({"kind": "set_quote", **quote})


async def is_current(session: Session, watcher: Watcher, first: Watcher) -> bool:
    """Whatever does not match yet is asked for again, since a reconnect can lose it."""
    has_echo = watcher.echoed_number == watcher.input_number
    if not has_echo:
        await session.send_input(is_repeat=True)
    if not watcher.has_inventory():
        await session.submit_action({"kind": "inspect"})
    has_quotes = QUOTES in watcher.rows and watcher.rows[QUOTES] == first.rows.get(QUOTES)
    return has_echo and has_quotes and watcher.has_inventory()


async def watch_during(nemesis: Nemesis, fault: Fault) -> None:
    lines: dict[tuple[str, int], Json] = {}
    sessions = nemesis.players.sessions
    watchers = [Watcher(nemesis.cluster.history, lines) for _ in sessions]
    for session, watcher in zip(sessions, watchers, strict=True):
        await session.set_watcher(watcher)

    async def wait_for_new_line() -> None:
        first_number = next(_line_numbers)

        async def has_new_line() -> bool:
            return all(it.texts and int(it.texts[-1]) > first_number for it in watchers)

        await wait_until("every player has a new chat line", has_new_line)

    async with asyncio.TaskGroup() as tasks:
        sender = tasks.create_task(send_messages(nemesis))
        await wait_for_new_line()
        await fault(nemesis)
        await nemesis.repair_nodes()
        await wait_for_new_line()
        sender.cancel()
    async with nemesis.players.pause_actions():
        for session, watcher in zip(sessions, watchers, strict=True):
            watcher.inventory = {}
            condition = partial(is_current, session, watcher, watchers[0])
            await wait_until(f"the subscriptions of {session.actor} are current", condition)
        for session in sessions:
            await session.set_watcher(None)


FAULTS: dict[str, Fault] = {
    f"subscriptions_{name}": partial(watch_during, fault=module.FAULTS[name])
    for module, name in [
        (processes, "kill_leader_machine"),
        (processes, "pause_gateway"),
        (operations, "restore"),
        (zones, "split_zone"),
    ]
}
