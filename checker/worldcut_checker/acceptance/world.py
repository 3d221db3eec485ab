"""The world that the directed tests share."""

from dataclasses import dataclass, field
from typing import Any

from ..client import Client
from ..cluster import Cluster, list_object_ids
from ..connection import Connection
from ..history import Json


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
        self._connections.append(await Connection.open(self.cluster, url))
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
        return await Client.connect(await self.open_connection(), hello)

    async def connect_new_player(self) -> tuple[str, Client]:
        actor = self.take_character()
        return actor, await self.connect_client(await self.build_hello(actor))

    def close_connections(self) -> None:
        while self._connections:
            self._connections.pop().abort()
