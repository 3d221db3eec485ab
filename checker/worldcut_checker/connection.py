"""A WebSocket to a gateway that records every frame."""

import asyncio
import itertools
import json
from typing import Self

from websockets.asyncio.client import ClientConnection, connect
from websockets.exceptions import ConnectionClosed, WebSocketException

from .cluster import TIMEOUT_S, Cluster
from .history import History, Json

CONNECTION_ERRORS = (OSError, TimeoutError, WebSocketException)
MAX_RECORDED_CHARACTERS = 200

_connection_ids = itertools.count(1)


class Connection:
    def __init__(self, connection_id: int, websocket: ClientConnection, history: History) -> None:
        self.id = connection_id
        self._websocket = websocket
        self._history = history

    @classmethod
    async def open(cls, cluster: Cluster, url: str, timeout_s: float = TIMEOUT_S) -> Self:
        connection_id = next(_connection_ids)
        # The gateway learns the epoch during the handshake, so the event must precede that.
        cluster.history.record_event("open", connection=connection_id, url=url)
        # Without `close_timeout=0`, a send on a closing connection would stall its session.
        websocket = await connect(
            url,
            ssl=cluster.tls_context,
            proxy=None,
            open_timeout=timeout_s,
            close_timeout=0,
            ping_interval=None,
        )
        return cls(connection_id, websocket, cluster.history)

    async def send_frame(self, frame: Json | str | bytes) -> None:
        """Sends JSON, or raw text or bytes. A closed connection shows in `receive_frame`."""
        if isinstance(frame, dict):
            recorded = {**frame, "token": "redacted"} if "token" in frame else frame
            frame = json.dumps(frame)
        else:
            recorded = {"type": "raw", "prefix": repr(frame[:MAX_RECORDED_CHARACTERS])}
        self._history.record_event("send", connection=self.id, frame=recorded)
        try:
            await self._websocket.send(frame)
        except ConnectionClosed:
            return

    async def receive_frame(self, timeout_s: float = TIMEOUT_S) -> Json:
        """Returns the next frame, or one of type `closed` once the gateway has closed."""
        try:
            async with asyncio.timeout(timeout_s):
                frame: Json = json.loads(await self._websocket.recv())
        except ConnectionClosed:
            frame = {"type": "closed"}
        self._history.record_event("receive", connection=self.id, frame=frame)
        return frame

    async def wait_for_frame(self, *types: str) -> Json:
        """Returns the next frame that has one of `types`, or that ends the connection."""
        async with asyncio.timeout(TIMEOUT_S):
            while (frame := await self.receive_frame())["type"] not in {*types, "error", "closed"}:
                pass
        return frame

    def pause_reading(self) -> None:
        self._websocket.transport.pause_reading()

    def abort(self) -> None:
        self._websocket.transport.abort()
