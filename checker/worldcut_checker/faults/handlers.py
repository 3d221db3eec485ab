"""Handlers of `checker/game` that panic, abort, spin or block.

Each mints gold on a character first, so the check of holdings finds any effect that remains.
"""

import asyncio
from functools import partial

from ..client import describe_answer, open_client
from ..cluster import wait_until
from ..history import Json
from ..nemesis import Fault, Nemesis
from .processes import kill_cluster

SITES = ("action", "request", "timer")
# The timer is in a complete snapshot before it is due, so that every recovery finds it.
TIMER_DELAY_TICKS = 20
TICKS_PER_S = 20
RESTART_DELAY_S = 0.1
# A third object would extend the quarantine to all objects.
MAX_QUARANTINED_OBJECT_COUNT = 2


def build_action(site: str, failure: str | None, target: str) -> Json:
    fields = {"failure": failure, "to": target, "delay_ticks": TIMER_DELAY_TICKS}
    return {"kind": f"fail_in_{site}", **fields}


async def expect_answer(nemesis: Nemesis, actor: str, action: Json, expected: str) -> None:
    async with open_client(nemesis.cluster, actor) as client:
        observed = describe_answer(await client.run_action(action))
        await client.wait_until_durable()
    nemesis.cluster.history.record_observation("P6", f"{action} of {actor}", observed, [expected])


def take_characters(nemesis: Nemesis) -> tuple[str, str]:
    """Returns the sender of requests, and the object whose handler fails."""
    sender, culprit = (nemesis.players.take_idle_character() for _ in range(2))
    nemesis.cluster.history.record_event("marked_requests", sender=sender, target=culprit)
    return sender, culprit


async def provoke_panic(nemesis: Nemesis, site: str) -> None:
    """A panic fails only its own action, and quarantines nothing."""
    actor, target = take_characters(nemesis)
    for failure, expected in [("panic", "ok" if site == "timer" else "internal"), (None, "ok")]:
        await expect_answer(nemesis, actor, build_action(site, failure, target), expected)
    await asyncio.sleep(2 * TIMER_DELAY_TICKS / TICKS_PER_S)


async def restart_servers(nemesis: Nemesis, culprit: str, exited: list[Json]) -> None:
    """Acts as the supervisor, and adds each server that the handler ends to `exited`."""
    history = nemesis.cluster.history
    # An exit that a poll finds has followed the start of the previous poll.
    alive_time = history.get_time()
    while True:
        poll_time = history.get_time()
        for server in await nemesis.cluster.list_nodes(role="server", up=False):
            fields = {"object": culprit, "nodes": [server], "alive_time": alive_time}
            history.record_event("handler_failure", **fields)
            exited.append(server)
            await nemesis.start_nodes([server])
        alive_time = poll_time
        await asyncio.sleep(RESTART_DELAY_S)


async def request_quarantined_handlers(nemesis: Nemesis, expected: str) -> None:
    for sender, culprit in nemesis.quarantines:
        await expect_answer(nemesis, sender, build_action("request", None, culprit), expected)


async def release_quarantines(nemesis: Nemesis) -> None:
    """Each quarantine has outlasted every fault since its own, and ends with `handler release`."""

    async def is_released() -> bool:
        warnings = (await nemesis.cluster.get_status())["warnings"]
        return not any("quarantined" in text for text in warnings)

    await request_quarantined_handlers(nemesis, "quarantined")
    for _, culprit in nemesis.quarantines:
        await expect_answer(nemesis, culprit, {"kind": "disable_failures"}, "ok")
    await nemesis.cluster.run_command("handler", "release", "Fail")
    await wait_until("`status` names no quarantine", is_released)
    await nemesis.players.wait_for_progress()
    await request_quarantined_handlers(nemesis, "ok")
    nemesis.quarantines.clear()


async def provoke_quarantine(
    nemesis: Nemesis, site: str, failure: str, exit_count: int = 1
) -> None:
    """`exit_count` servers exit. The handler then fails on that object, and on no other."""
    cluster = nemesis.cluster
    if len(nemesis.quarantines) == MAX_QUARANTINED_OBJECT_COUNT:
        await release_quarantines(nemesis)
    sender, culprit = take_characters(nemesis)
    actor = sender if site == "request" else culprit
    exited: list[Json] = []

    async def is_quarantined() -> bool:
        warnings = (await cluster.get_status())["warnings"]
        return any("quarantined" in text and culprit in text for text in warnings)

    async def has_exited() -> bool:
        return bool(exited)

    async with asyncio.TaskGroup() as tasks, open_client(cluster, actor) as client:
        supervisor = tasks.create_task(restart_servers(nemesis, culprit, exited))
        cluster.history.record_event("fatal_request", object=culprit)
        await client.send_action(build_action(site, failure, culprit))
        await wait_until(f"`status` names the quarantine of {culprit}", is_quarantined)
        await wait_until("a server has exited", has_exited)
        await nemesis.wait_until_healthy()
        supervisor.cancel()
    subject = "servers that the handler ended"
    cluster.history.record_observation("P6", subject, len(exited), [exit_count])
    await expect_answer(nemesis, sender, build_action("request", failure, culprit), "quarantined")
    await expect_answer(nemesis, sender, build_action("action", None, culprit), "ok")
    nemesis.quarantines.append((sender, culprit))


async def restart_with_quarantine(nemesis: Nemesis) -> None:
    """The timer is still due after a cold start of the same binary, and must not run again."""
    await provoke_quarantine(nemesis, "timer", "abort")
    await kill_cluster(nemesis)
    await nemesis.wait_until_healthy()
    await request_quarantined_handlers(nemesis, "quarantined")


FAULTS: dict[str, Fault] = {
    **{f"panic_in_{site}": partial(provoke_panic, site=site) for site in SITES},
    **{
        f"{failure}_in_{site}": partial(provoke_quarantine, site=site, failure=failure)
        for failure in ("abort", "hang")
        for site in SITES
    },
    # A starved server looks the same, so the shard's next owner must stall too.
    "block_in_timer": partial(provoke_quarantine, site="timer", failure="block", exit_count=2),
    "restart_with_quarantine": restart_with_quarantine,
}
