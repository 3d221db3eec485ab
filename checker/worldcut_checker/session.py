"""A client that reconnects by itself, and sends the duplicates and late frames that must be safe.

It judges nothing: `checks.sessions` derives every outcome from the recorded frames.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Callable
from random import Random

from .cluster import Cluster, wait_until
from .connection import CONNECTION_ERRORS, Connection
from .history import Json
from .watcher import SUBSCRIPTIONS, Watcher

PING_DELAY_S = 1.0
SILENCE_TIMEOUT_S = 2.5
# The effect of an action that must be dropped. It would show in the actor's balance.
FORBIDDEN_ACTION = {"kind": "consume", "gold": 777}


class Session:
    def __init__(
        self,
        cluster: Cluster,
        actor: str,
        token: str,
        random: Random,
        handle_value: Callable[[Json, Json], None],
    ) -> None:
        self.actor = actor
        self.is_acknowledging = True
        self.is_offline = False
        self.error_codes: set[str] = set()
        # When the newest action that is now durable was sent.
        self.durable_send_time = 0.0
        self._cluster = cluster
        self._random = random
        self._handle_value = handle_value
        self._hello: Json = {
            "type": "hello",
            "token": token,
            "session": f"{actor}-{Random().getrandbits(64):x}",
        }
        self._connection: Connection | None = None
        self._is_reconnect_due = False
        self._generation = 0
        self._ack_seq = 0
        self._next_seq = 1
        self._actions: dict[int, tuple[Json, float]] = {}
        self._durable_seqs: set[int] = set()
        self._watcher: Watcher | None = None
        self._input_number = 0

    def count_unsettled_actions(self) -> int:
        return self._next_seq - 1 - self._ack_seq - len(self._durable_seqs)

    def is_settled(self) -> bool:
        return self.is_synchronized() and self.count_unsettled_actions() == 0

    async def wait_until_settled(self) -> None:
        async def is_settled() -> bool:
            return self.is_settled()

        await wait_until(f"every action of {self.actor} is durable or lost", is_settled)

    def set_token(self, token: str) -> None:
        self._hello["token"] = token

    def is_synchronized(self) -> bool:
        return self._connection is not None

    def request_reconnect(self) -> None:
        self._is_reconnect_due = True

    async def set_watcher(self, watcher: Watcher | None) -> None:
        """Subscribes now and after each `sync`, or unsubscribes."""
        self._watcher = watcher
        if watcher:
            watcher.input_number = self._input_number
            await self._send_subscriptions()
        elif connection := self._connection:
            for index in range(len(SUBSCRIPTIONS)):
                await connection.send_frame({"type": "unsubscribe", "id": index})

    async def _send_subscriptions(self) -> None:
        if self._watcher and (connection := self._connection):
            for frame in self._watcher.list_subscriptions(self._generation):
                await connection.send_frame(frame)

    async def send_input(self, is_repeat: bool = False) -> None:
        if self._watcher and self._connection:
            self._input_number += not is_repeat
            self._watcher.input_number = self._input_number
            step = {"kind": "move", "x": 3, "y": 0, "is_relative": True}
            fields = {"generation": self._generation, "number": self._input_number}
            await self._connection.send_frame({"type": "input", **fields, "input": step})

    async def submit_action(self, action: Json) -> None:
        """Sends `action` if the session is synchronized. A lost action is not resubmitted."""
        if not (connection := self._connection):
            return
        # A late acknowledgement makes each `sync` repeat results that were already durable.
        if self.is_acknowledging and self._random.random() < 0.3:
            while self._ack_seq + 1 in self._durable_seqs:
                self._ack_seq += 1
                self._durable_seqs.remove(self._ack_seq)
                del self._actions[self._ack_seq]
        seq = self._next_seq
        self._next_seq += 1
        self._actions[seq] = (action, self._cluster.history.get_time())
        frames = [self._build_frame(seq, action)]
        if self._random.random() < 0.05:
            repeated_seq = self._random.randint(max(1, self._ack_seq - 2), seq)
            frames.append(self._build_frame(repeated_seq, FORBIDDEN_ACTION))
        if self._generation > 1 and self._random.random() < 0.05:
            late_frame = self._build_frame(seq + 1, FORBIDDEN_ACTION)
            frames.append({**late_frame, "generation": self._generation - 1})
        for frame in frames:
            await connection.send_frame(frame)

    def _build_frame(self, seq: int, action: Json) -> Json:
        fields = {"generation": self._generation, "seq": seq, "ack_seq": self._ack_seq}
        return {"type": "action", **fields, "action": action}

    async def run(self) -> None:
        # Older connections, each with whether it has sent `hello`.
        stale: list[tuple[Connection, bool]] = []
        try:
            for attempt in itertools.count(self._random.randrange(16)):
                while self.is_offline:
                    await asyncio.sleep(0.05)
                urls = self._cluster.gateway_urls
                url, other_url = urls[attempt % len(urls)], self._random.choice(urls)
                with contextlib.suppress(*CONNECTION_ERRORS):
                    if len(stale) < 2 and self._random.random() < 0.4:
                        stale.append((await self._open_connection(other_url), False))
                    await self._use_connection(await self._open_connection(url), stale)
                await asyncio.sleep(0.05)
        finally:
            for connection, _ in stale:
                connection.abort()

    async def _open_connection(self, url: str) -> Connection:
        return await Connection.open(self._cluster, url, SILENCE_TIMEOUT_S)

    async def _use_connection(
        self, connection: Connection, stale: list[tuple[Connection, bool]]
    ) -> None:
        """Serves the session until `connection` fails, and then leaves it open in `stale`."""
        history = self._cluster.history
        hello = {**self._hello, "ack_seq": self._ack_seq}
        history.record_event(
            "attach", connection=connection.id, actor=self.actor, session=hello["session"]
        )
        try:
            await connection.send_frame(hello)
            while not (self._is_reconnect_due or self.is_offline):
                frame = await self._receive_significant_frame(connection)
                if frame["type"] == "sync":
                    self._handle_sync(connection, frame)
                    await self._send_subscriptions()
                    await self._send_late_frames(stale, hello)
                elif frame["type"] == "durable":
                    self._handle_durable(frame)
                elif frame["type"] == "error":
                    self.error_codes.add(frame["code"])
                    return
                elif frame["type"] == "closed":
                    return
        finally:
            self._connection, self._is_reconnect_due = None, False
            stale.append((connection, True))
            if len(stale) > 3:
                stale.pop(0)[0].abort()

    async def _receive_significant_frame(self, connection: Connection) -> Json:
        """Handles results until a frame shows that the gateway is usable, or that it is not."""
        async with asyncio.timeout(SILENCE_TIMEOUT_S):
            while True:
                try:
                    async with asyncio.timeout(PING_DELAY_S):
                        while (frame := await connection.receive_frame())["type"] in (
                            "result",
                            "update",
                            "changes",
                        ):
                            if self._watcher:
                                self._watcher.handle_frame(frame)
                            self._handle_result(frame)
                        return frame
                except TimeoutError:
                    await connection.send_frame({"type": "ping"})

    async def _send_late_frames(self, stale: list[tuple[Connection, bool]], hello: Json) -> None:
        """Sends an action or a delayed `hello` on each connection that a newer one has replaced."""
        while stale:
            connection, has_sent_hello = stale.pop()
            late_action = self._build_frame(self._next_seq, FORBIDDEN_ACTION)
            await connection.send_frame(late_action if has_sent_hello else hello)
            asyncio.get_running_loop().call_later(1, connection.abort)

    def _handle_sync(self, connection: Connection, frame: Json) -> None:
        if "restored" in frame:
            self._ack_seq = 0
        self._connection = connection
        self._generation, self._next_seq = frame["generation"], frame["next_seq"]
        self._hello["resume"] = frame["resume"]
        # Each `durable` above `ack_seq` must come again, or the session never settles.
        self._durable_seqs.clear()

    def _handle_result(self, frame: Json) -> None:
        if frame.get("ok") and frame["seq"] in self._actions:
            action, _ = self._actions[frame["seq"]]
            self._handle_value(action, frame["value"])
            if self._watcher and action["kind"] == "inspect":
                self._watcher.inventory = frame["value"]

    def _handle_durable(self, frame: Json) -> None:
        for seq in frame["seqs"]:
            if self._ack_seq < seq < self._next_seq and seq in self._actions:
                self._durable_seqs.add(seq)
                self.durable_send_time = max(self.durable_send_time, self._actions[seq][1])
