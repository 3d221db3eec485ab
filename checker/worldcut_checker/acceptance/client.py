"""The smallest client that the interface allows, and the world that the directed tests share."""

from dataclasses import dataclass, field
from typing import Any

from ..cluster import Cluster, RunError, list_object_ids
from ..connection import Connection
from ..history import Json


@dataclass
class Client:
    """Sends one action at a time, and never sends `ping` or `resume` unless a test does."""

    connection: Connection
    hello: Json
    sync: Json
    next_seq: int

    def build_frame(self, action: Any, **fields: Any) -> Json:
        frame = {"generation": self.sync["generation"], "seq": self.next_seq, "ack_seq": 0}
        return {"type": "action", **frame, "action": action, **fields}

    async def send_action(self, action: Any, **fields: Any) -> None:
        await self.connection.send_frame(self.build_frame(action, **fields))
        self.next_seq += 1

    async def run_action(self, action: Any, **fields: Any) -> Json:
        """Returns the `result` of `action`, or the frame that ends the connection."""
        await self.send_action(action, **fields)
        while True:
            frame = await self.connection.wait_for_frame("result")
            if frame.get("seq") in (None, self.next_seq - 1):
                return frame

    async def get_value(self, kind: str, **fields: Any) -> Any:
        """Runs an action that must succeed. `from_` stands for the field `from`."""
        action = {"kind": kind} | {key.rstrip("_"): value for key, value in fields.items()}
        frame = await self.run_action(action)
        if not frame.get("ok"):
            raise RunError(f"expected {action} to succeed, received {frame}")
        return frame["value"]

    async def get_holdings(self) -> tuple[int, list[str]]:
        value = await self.get_value("inspect")
        return value["gold"], sorted(value["items"])

    async def wait_until_durable(self) -> None:
        """Waits for `durable` of the newest action."""
        while True:
            frame = await self.connection.wait_for_frame("durable")
            if frame["type"] != "durable":
                raise RunError(f"expected `durable`, received {frame}")
            if self.next_seq - 1 in frame["seqs"]:
                return


@dataclass
class World:
    cluster: Cluster
    records: list[Json]
    _connections: list[Connection] = field(default_factory=list)
    _used_count: int = 0

    def expect(self, subject: str, observed: Any, *allowed: Any) -> None:
        self.cluster.history.record_observation("interface", subject, observed, allowed or [True])

    def take_character(self) -> str:
        """Returns a character that no other test uses, alternately from both ends of the map."""
        characters = list_object_ids(self.records, "character")
        self._used_count += 1
        return characters[self._used_count if self._used_count % 2 else -self._used_count]

    async def find_object(self, object_id: str) -> Json:
        records = await self.cluster.export_new_snapshot()
        return next(record for record in records if record.get("id") == object_id)

    async def open_connection(self) -> Connection:
        """Uses the gateways in turn."""
        urls = self.cluster.gateway_urls
        url = urls[len(self._connections) % len(urls)]
        self._connections.append(await Connection.open(url, self.cluster.history))
        return self._connections[-1]

    async def build_hello(self, actor: str) -> Json:
        token = await self.cluster.issue_token(actor)
        return {"type": "hello", "token": token, "session": "abc", "ack_seq": 0}

    async def send_first_frame(self, frame: Json | str | bytes) -> Json:
        """Returns the answer to `frame` on a new connection."""
        connection = await self.open_connection()
        await connection.send_frame(frame)
        return await connection.wait_for_frame("sync")

    async def connect_client(self, hello: Json) -> Client:
        sync = await self.send_first_frame(hello)
        if sync["type"] != "sync":
            raise RunError(f"expected `sync`, received {sync}")
        return Client(self._connections[-1], hello, sync, sync["next_seq"])

    async def connect_new_player(self) -> tuple[str, Client]:
        actor = self.take_character()
        return actor, await self.connect_client(await self.build_hello(actor))

    def close_connections(self) -> None:
        while self._connections:
            self._connections.pop().abort()


def describe_answer(frame: Json) -> str:
    """Returns the error code of a frame or a result, or else `ok` or the frame's type."""
    if frame["type"] == "result":
        return "ok" if frame["ok"] else str(frame["error"]["code"])
    return str(frame.get("code", frame["type"]))
