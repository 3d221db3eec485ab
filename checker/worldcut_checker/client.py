"""The smallest client that the interface allows, for directed tests and operator actions."""

import contextlib
import uuid
from collections.abc import AsyncIterator
from dataclasses import dataclass
from typing import Any, Self

from .cluster import Cluster, RunError
from .connection import Connection
from .history import Json


@dataclass
class Client:
    """Sends one action at a time, and never sends `ping` or `resume` unless a test does."""

    connection: Connection
    hello: Json
    sync: Json
    next_seq: int

    @classmethod
    async def connect(cls, connection: Connection, hello: Json) -> Self:
        await connection.send_frame(hello)
        sync = await connection.wait_for_frame("sync")
        if sync["type"] != "sync":
            raise RunError(f"expected `sync`, received {sync}")
        return cls(connection, hello, sync, sync["next_seq"])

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


@contextlib.asynccontextmanager
async def open_client(cluster: Cluster, actor: str, *token_options: str) -> AsyncIterator[Client]:
    """Starts a new session of `actor` on the first gateway."""
    token = await cluster.issue_token(actor, *token_options)
    hello = {"type": "hello", "token": token, "session": uuid.uuid4().hex, "ack_seq": 0}
    connection = await Connection.open(cluster, cluster.gateway_urls[0])
    try:
        yield await Client.connect(connection, hello)
    finally:
        connection.abort()


def describe_answer(frame: Json) -> str:
    """Returns the error code of a frame or a result, or else `ok` or the frame's type."""
    if frame["type"] == "result":
        return "ok" if frame["ok"] else str(frame["error"]["code"])
    return str(frame.get("code", frame["type"]))
