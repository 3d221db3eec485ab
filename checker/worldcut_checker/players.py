"""The load: a few characters that pipeline economic actions, mostly with each other."""

import asyncio
import contextlib
from collections import defaultdict, deque
from collections.abc import AsyncIterator
from functools import partial
from random import Random

from .cluster import Cluster, list_object_ids, wait_until
from .history import Json
from .session import Session

PLAYER_COUNT = 16
MEAN_BURST_PERIOD_S = 0.12
MAX_UNSETTLED_ACTIONS = 48
# Half of all moves lead into this zone, whose square starts at the origin.
CROWDED_ZONE = 0
ZONE_SIZE = 100
MISSING_OBJECT_ID = str(16384 * 10**9)
# A token must outlast every step of a gateway's clock.
TOKEN_OPTIONS = ("--lifetime", "10years")
ACTION_WEIGHTS = {
    "pay": 20,
    "steal": 12,
    "give": 10,
    "trade_offer": 10,
    "trade_accept": 10,
    "trade_cancel": 2,
    "buy": 3,
    "sell": 3,
    "deposit": 3,
    "withdraw": 3,
    "loot": 3,
    "consume": 3,
    "move": 10,
    "inspect": 8,
}


class Players:
    def __init__(self, cluster: Cluster, records: list[Json], random: Random) -> None:
        self.sessions: list[Session] = []
        self._cluster = cluster
        self._random = random
        self.is_paused = False
        self._characters = list_object_ids(records, "character")
        self._actors = random.sample(self._characters, PLAYER_COUNT)
        self._idle_characters = [id_ for id_ in self._characters if id_ not in self._actors]
        random.shuffle(self._idle_characters)
        self._shops = list_object_ids(records, "shop")[:4]
        self._containers = list_object_ids(records, "chest", "bank_account")[:8]
        # Guesses from provisional results. A wrong one gives a failed action, which is also a test.
        self._items: dict[str, list[str]] = defaultdict(list)
        self._offers: dict[str, deque[Json]] = defaultdict(partial(deque, maxlen=4))

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for actor in self._actors:
                token = await self._cluster.issue_token(actor, *TOKEN_OPTIONS)
                random = Random(self._random.random())
                handle_value = partial(self._remember_value, actor)
                session = Session(self._cluster, actor, token, random, handle_value)
                self.sessions.append(session)
                tasks.create_task(session.run())
                tasks.create_task(self._submit_actions(session, random))

    async def renew_tokens(self) -> None:
        for session in self.sessions:
            session.set_token(await self._cluster.issue_token(session.actor, *TOKEN_OPTIONS))

    def set_offline_count(self, count: int) -> None:
        """Keeps `count` random players disconnected, and lets the others connect."""
        offline = self._random.sample(self.sessions, count)
        for session in self.sessions:
            session.is_offline = session in offline

    def take_idle_character(self) -> str:
        """Returns a character that is no player's actor, and that no earlier call has returned."""
        return self._idle_characters.pop()

    async def wait_for_progress(self) -> None:
        """Waits until every online player has a durable action that it sent after this call."""
        start_time = self._cluster.history.get_time()

        async def has_progress() -> bool:
            times = [
                session.durable_send_time for session in self.sessions if not session.is_offline
            ]
            return len(self.sessions) == PLAYER_COUNT and min(times) > start_time

        await wait_until("every player has a new durable action", has_progress)

    def has_progress_since(self, time: float) -> bool:
        """Returns whether any action that was sent after `time` is durable."""
        return any(session.durable_send_time > time for session in self.sessions)

    @contextlib.asynccontextmanager
    async def pause_actions(self) -> AsyncIterator[None]:
        """Holds the players still, with every action durable or lost."""

        async def is_settled() -> bool:
            return all(session.is_settled() or session.is_offline for session in self.sessions)

        self.is_paused = True
        await wait_until("every action is durable or lost", is_settled)
        yield
        self.is_paused = False

    async def settle_actions(self) -> None:
        async with self.pause_actions():
            pass

    async def _submit_actions(self, session: Session, random: Random) -> None:
        while True:
            await asyncio.sleep(random.expovariate(1 / MEAN_BURST_PERIOD_S))
            if self.is_paused or session.count_unsettled_actions() > MAX_UNSETTLED_ACTIONS:
                continue
            for _ in range(random.randint(1, 4)):
                await session.submit_action(self._choose_action(session.actor, random))
            if random.random() < 0.02:
                session.request_reconnect()

    def _choose_action(self, actor: str, random: Random) -> Json:
        kind = random.choices(list(ACTION_WEIGHTS), list(ACTION_WEIGHTS.values()))[0]
        # The first actors are by far the most popular targets. The actor itself is an invalid one.
        popular = self._actors[int(random.random() ** 2 * PLAYER_COUNT)]
        target = random.choices(
            [popular, random.choice(self._characters), MISSING_OBJECT_ID], [90, 7, 3]
        )[0]
        gold = random.randint(1, 50)
        items = self._choose_items(actor, random)
        fields: Json = {}
        match kind:
            case "pay":
                fields = {"to": target, "amount": gold}
            case "steal":
                fields = {"from": target, "max_amount": gold}
            case "give" if items:
                fields = {"to": target, "item": items[0]}
            case "trade_offer":
                give = {"gold": gold, "items": items}
                take = {"gold": random.randint(0, 50), "items": self._choose_items(target, random)}
                fields = {"to": target, "give": give, "take": take}
            case "trade_accept" if self._offers[actor]:
                fields = self._offers[actor][-1]
                self._offers[actor].rotate()
            case "trade_cancel" if self._offers[popular]:
                offers = [o for inbox in self._offers.values() for o in inbox if o["from"] == actor]
                fields = {"offer": random.choice(offers or self._offers[popular])["offer"]}
            case "buy":
                fields = {"shop": random.choice(self._shops)}
            case "sell" if items:
                fields = {"shop": random.choice(self._shops), "item": items[0]}
            case "deposit":
                fields = {"target": random.choice(self._containers), "gold": gold, "items": items}
            case "withdraw":
                fields = {"target": random.choice(self._containers), "gold": gold, "items": []}
            case "consume":
                fields = {"gold": gold, **({"item": items[0]} if items else {})}
            case "move":
                limit = random.choice([ZONE_SIZE, 50 * ZONE_SIZE])
                fields = {"x": random.uniform(0, limit), "y": random.uniform(0, limit)}
            case "loot":
                pass
            case _:
                kind = "inspect"
        return {"kind": kind, **fields}

    def _choose_items(self, owner: str, random: Random) -> list[str]:
        items = self._items[owner]
        return [random.choice(items)] if items and random.random() < 0.5 else []

    def _remember_value(self, actor: str, action: Json, value: Json) -> None:
        if action["kind"] == "inspect":
            self._items[actor] = value.get("items", [])
        elif action["kind"] == "trade_offer" and "offer" in value:
            self._offers[action["to"]].append({"from": actor, "offer": value["offer"]})
