"""Drives a session over one WebSocket at a time."""

import asyncio
import logging
import random
import time
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from contextlib import asynccontextmanager
from typing import Any, NoReturn, Self

from websockets.asyncio.client import ClientConnection, connect
from websockets.exceptions import WebSocketException
from websockets.uri import parse_uri

from ._json import decode_json
from ._outcomes import OutcomeEvent, OutcomeLog
from ._session import ActionHandle, Session, Sync
from ._subscriptions import Changes, Subscription, Subscriptions
from ._timeouts import Timeouts
from ._view import View

# The reader yields to the event loop after it has decoded frames for this long.
MAX_DECODE_TIME_S = 0.05
# After these, a reconnect would fail again or displace the actor's newer client.
FATAL_CODES = frozenset({"unauthorized", "malformed", "replaced", "full"})
# A gateway that has lost the archive manager may still send results and updates.
LIVENESS_TYPES = frozenset({"sync", "durable", "pong"})
# After these answers to the `hello` of a move, the previous connection is still the actor's.
MOVE_REFUSAL_CODES = frozenset({"unauthorized", "declined"})

logger = logging.getLogger("worldcut")


class ClientError(Exception):
    """Why a client stopped. `code` is the gateway's, or `unreachable`, or `closed`."""

    def __init__(self, code: str, message: str, retry_after_ms: int | None = None) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.retry_after_ms = retry_after_ms
        """With the code `full`: how long to wait before the next login."""


@asynccontextmanager
async def _limit_read_time(timeout_s: float) -> AsyncIterator[None]:
    """Times the last fifth separately, so a resumed process reads its buffered frames first."""
    loop, last_part_s = asyncio.get_running_loop(), timeout_s / 5
    async with asyncio.timeout(None) as timeout:
        timer = loop.call_later(
            4 * last_part_s, lambda: timeout.reschedule(loop.time() + last_part_s)
        )
        try:
            yield
        finally:
            timer.cancel()


def _abort_socket(socket: ClientConnection) -> None:
    """Closes `socket` without the closing handshake, which would wait for a silent gateway."""
    # asyncio fails to abort a transport that it has released after flushing its last bytes.
    if not socket.connection_lost_waiter.done():
        socket.transport.abort()


def _discard_handshake(task: asyncio.Task[ClientConnection]) -> None:
    if not task.cancelled() and task.exception() is None:
        _abort_socket(task.result())


class Client:
    """A session of one actor, used with `async with`. It reconnects until closed or refused.

    Args:
        gateways: `ws://` or `wss://` URLs, tried in a random order.
        token: The actor's token. Replace the attribute `token` before it expires.
        resubmit_lost: Whether a lost action is sent again instead of finishing as LOST.
        silence_timeout_s: A gateway that is silent for this long, despite a ping, is abandoned.
        connect_timeout_s: How long the first connect tries. Later ones have no limit.
        on_outcome: Called with each action's outcome and each revision of it, in order.
        on_sync: Called after each connect and each rollback.
        on_update: Called with each `update` frame.
    """

    def __init__(
        self,
        gateways: Sequence[str],
        token: str,
        *,
        resubmit_lost: bool = False,
        silence_timeout_s: float = 2.0,
        connect_timeout_s: float = 30.0,
        on_outcome: Callable[[OutcomeEvent], object] | None = None,
        on_sync: Callable[[Sync], object] | None = None,
        on_update: Callable[[dict[str, Any]], object] | None = None,
    ) -> None:
        if not gateways:
            raise ValueError("`gateways` is empty")
        for url in gateways:
            parse_uri(url)
        self.token = token
        # A random, cyclic order, because a list usually has the gateways of one zone together.
        self._gateways = random.sample(gateways, len(gateways))
        self._silence_timeout_s = silence_timeout_s
        self._connect_timeout_s = connect_timeout_s
        self._on_sync = on_sync
        self._on_update = on_update
        self._outcomes = OutcomeLog(on_outcome)
        self._has_output = asyncio.Event()
        self._subscriptions = Subscriptions(self._has_output.set)
        affinity = len(gateways) > 1
        self._session = Session(resubmit_lost, affinity, self._outcomes, self._subscriptions)
        self._view = View()
        # The URL and `location` of each hint to follow.
        self._hints: asyncio.Queue[tuple[str, int]] = asyncio.Queue()
        self._timeouts = Timeouts(silence_timeout_s)
        self._decode_time_s = 0.0
        self._is_ping_due = False
        self._has_started = asyncio.Event()
        self._has_stopped = asyncio.Event()
        self._error = ClientError("closed", "the client was closed")

    async def __aenter__(self) -> Self:
        """Starts a new session, and waits until a gateway has accepted it."""
        self._task = asyncio.create_task(self._reconnect_forever())
        self._task.add_done_callback(self._handle_stop)
        try:
            async with asyncio.timeout(self._connect_timeout_s):
                await self._has_started.wait()
        except BaseException as error:
            self._task.cancel()
            if isinstance(error, TimeoutError):
                message = f"no gateway accepted the session within {self._connect_timeout_s} s"
                raise ClientError("unreachable", message) from None
            raise
        if self._has_stopped.is_set():
            raise self._error
        return self

    async def __aexit__(self, *_: object) -> None:
        """Ends the session. Actions that were sent and are not yet durable finish as UNKNOWN."""
        self._task.cancel()
        await self.wait_closed()

    def submit(self, action: Mapping[str, Any]) -> ActionHandle:
        """Queues an action. Actions start in the order of submission.

        Raises:
            ClientError: The client has stopped.
            asyncio.QueueFull: 16,384 actions have no outcome yet.
        """
        if self._has_stopped.is_set():
            raise self._error
        self._has_output.set()
        return self._session.submit(action)

    def send_input(self, fields: Mapping[str, Any]) -> int:
        """Sends an input, which replaces any that is unsent. Returns the number that views echo.

        Raises:
            ClientError: The client has stopped.
            ValueError: The JSON has over 4 KiB.
        """
        if self._has_stopped.is_set():
            raise self._error
        self._has_output.set()
        return self._session.set_input(fields)

    def subscribe(
        self,
        name: str,
        on_changes: Callable[[Changes], object],
        *,
        object_id: str | None = None,
        first_key: int | None = None,
        last_key: int | None = None,
    ) -> Subscription:
        """Starts a subscription. Raises ClientError if the client has stopped.

        Args:
            name: `balances`, `items`, or a name that the game has registered.
            on_changes: Its first call has all the rows, and comes even if there are none.
            object_id: By default the client's own actor.
            first_key: The lowest key of the rows.
            last_key: The highest key of the rows.
        """
        if self._has_stopped.is_set():
            raise self._error
        numbers = {"object": object_id, "first_key": first_key, "last_key": last_key}
        fields = {key: str(it) for key, it in numbers.items() if it is not None}
        return self._subscriptions.add_subscription({"name": name, **fields}, on_changes)

    def forget_outcomes_before(self, action_id: int) -> None:
        """Frees the finished actions below `action_id`. `on_outcome` gets no revision of them."""
        self._outcomes.forget_outcomes_before(action_id)

    async def wait_closed(self) -> ClientError:
        """Returns the reason once the client has stopped and every action has its outcome."""
        await self._has_stopped.wait()
        return self._error

    def _handle_stop(self, task: asyncio.Task[None]) -> None:
        self._session.close()
        self._subscriptions.close()
        self._has_started.set()
        self._has_stopped.set()
        if not task.cancelled():
            # The event loop reports an unexpected exception.
            task.result()

    async def _reconnect_forever(self) -> None:
        while True:
            try:
                await self._run_connection(await self._race_handshakes())
            except (ClientError, OSError, WebSocketException) as error:
                if isinstance(error, ClientError) and error.code in FATAL_CODES:
                    self._error = error
                    return
                logger.info("the connection to %s ended: %r", self._gateways[-1], error)
            # The jitter spreads out the clients of a gateway that failed.
            await asyncio.sleep(self._timeouts.take_reconnect_delay() * random.uniform(0.5, 1))

    async def _race_handshakes(self) -> ClientConnection:
        """Starts a handshake with a further gateway after each interval in which none succeeded.

        Returns the first open socket, or raises the last error once no handshake is pending.
        The gateway of either becomes the last one.
        """
        urls, loop = self._gateways, asyncio.get_running_loop()
        pending: dict[asyncio.Task[ClientConnection], int] = {}
        next_index, next_time_s = 0, loop.time()
        try:
            while True:
                if next_index < len(urls) and loop.time() >= next_time_s:
                    pending[asyncio.create_task(self._open_socket(urls[next_index]))] = next_index
                    next_index += 1
                    next_time_s = loop.time() + self._timeouts.get_handshake_interval()
                timeout_s = next_time_s - loop.time() if next_index < len(urls) else None
                done, _ = await asyncio.wait(
                    pending, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED
                )
                for task in done:
                    index = pending.pop(task)
                    if task.exception() is None or not pending:
                        self._gateways = urls[index + 1 :] + urls[: index + 1]
                        return task.result()
        finally:
            for task in pending:
                task.cancel()
                task.add_done_callback(_discard_handshake)

    async def _open_socket(self, url: str) -> ClientConnection:
        timeout_s = self._timeouts.get_handshake_timeout()
        try:
            socket = await connect(url, open_timeout=timeout_s, ping_interval=None, max_size=None)
        except TimeoutError:
            self._timeouts.record_handshake_timeout()
            raise
        self._timeouts.record_handshake()
        return socket

    async def _run_connection(self, first_socket: ClientConnection) -> None:
        # The first is in use, and a second is the target of a move.
        sockets = [first_socket]
        try:
            await sockets[0].send(self._session.start_connection(self.token))
            while True:
                location = await self._exchange_frames(sockets)
                has_moved = await self._move_session(sockets[1], location)
                _abort_socket(sockets.pop(0 if has_moved else 1))
        finally:
            for socket in sockets:
                _abort_socket(socket)

    async def _exchange_frames(self, sockets: list[ClientConnection]) -> int:
        """Uses `sockets[0]` until `_open_move_target` returns."""
        reader = asyncio.create_task(self._read_frames(sockets[0]))
        handshake = asyncio.create_task(self._open_move_target(sockets))
        writer = asyncio.create_task(self._write_frames(sockets[0]))
        try:
            await asyncio.wait([reader, handshake], return_when=asyncio.FIRST_COMPLETED)
            return (reader if reader.done() else handshake).result()
        finally:
            for task in (reader, handshake, writer):
                task.cancel()
            await asyncio.gather(reader, handshake, writer, return_exceptions=True)

    async def _open_move_target(self, sockets: list[ClientConnection]) -> int:
        """Appends a socket to the gateway of a hint, and returns the hint's `location`."""
        while True:
            url, location = await self._hints.get()
            try:
                sockets.append(await self._open_socket(url))
                return location
            except (OSError, WebSocketException) as error:
                logger.info("cannot move to %s: %r", url, error)

    async def _move_session(self, target: ClientConnection, location: int) -> bool:
        """Returns whether the gateway of `target` has accepted the move."""
        async with _limit_read_time(self._silence_timeout_s):
            await target.send(self._session.start_move(self.token, location))
            answer = self._decode_frame(await target.recv())
        if answer["type"] == "error" and answer["code"] in MOVE_REFUSAL_CODES:
            self._session.cancel_move()
            return False
        self._handle_frame(answer)
        self._timeouts.finish_move(time.monotonic())
        return True

    def _handle_hint(self, hinted_url: str, location: int) -> None:
        """Accepts only a URL of `gateways`, so no hint can redirect the token or remove TLS."""
        for url in self._gateways:
            is_match = url.rstrip("/").lower() == hinted_url.rstrip("/").lower()
            if is_match and self._timeouts.start_move(time.monotonic()):
                self._hints.put_nowait((url, location))

    async def _read_frames(self, socket: ClientConnection) -> NoReturn:
        while True:
            await self._wait_for_liveness(socket)

    async def _write_frames(self, socket: ClientConnection) -> None:
        self._has_output.set()
        while await self._has_output.wait():
            self._has_output.clear()
            if self._is_ping_due:
                self._is_ping_due = False
                await socket.send('{"type":"ping"}')
            while frame := self._session.poll_frame():
                await socket.send(frame)

    async def _wait_for_liveness(self, socket: ClientConnection) -> None:
        """Pings after half the silence timeout, and raises TimeoutError after all of it."""
        try:
            await self._read_until_liveness(socket)
        except TimeoutError:
            self._queue_ping()
            try:
                await self._read_until_liveness(socket)
            except TimeoutError:
                self._timeouts.record_silence()
                raise

    async def _read_until_liveness(self, socket: ClientConnection) -> None:
        async with _limit_read_time(self._timeouts.get_ping_delay()):
            while True:
                message, start_time_s = await socket.recv(), time.monotonic()
                frame = self._decode_frame(message)
                self._decode_time_s += time.monotonic() - start_time_s
                self._handle_frame(frame)
                if frame["type"] in LIVENESS_TYPES:
                    return
                if self._decode_time_s >= MAX_DECODE_TIME_S:
                    self._decode_time_s = 0.0
                    # Buffered frames come without a yield, and their whole views would pile up.
                    await asyncio.sleep(0)

    def _queue_ping(self) -> None:
        self._timeouts.record_ping(time.monotonic())
        self._is_ping_due = True
        self._has_output.set()

    def _decode_frame(self, message: str | bytes) -> Any:
        # The last fragment counts as one too, and so does a frame between two fragments.
        was_partial, was_keyframe = bool(self._view.fragments), self._view.has_partial_keyframe()
        frame = (
            decode_json(message) if isinstance(message, str) else self._view.add_message(message)
        )
        kind = frame["type"]
        if kind != "sync" and (was_partial or self._view.fragments):
            is_keyframe = was_keyframe or self._view.has_partial_keyframe()
            kind = "keyframe_fragment" if is_keyframe else "difference_fragment"
        self._timeouts.record_frame(time.monotonic(), kind, len(message))
        return frame

    def _handle_frame(self, frame: dict[str, Any]) -> None:
        # Callbacks run through the event loop, so that their exceptions do not stop the client.
        call_soon = asyncio.get_running_loop().call_soon
        match frame["type"]:
            case "sync":
                sync = self._session.handle_sync(frame)
                # The previous connection may have ended within a frame.
                self._view.fragments.clear()
                self._has_output.set()
                self._has_started.set()
                if self._on_sync:
                    call_soon(self._on_sync, sync)
            case "result":
                self._session.handle_result(frame)
            case "durable":
                self._session.handle_durable(frame)
                self._has_output.set()
            case "pong" if self._timeouts.is_keepalive_due(time.monotonic()):
                self._queue_ping()
            case "update" if self._on_update:
                call_soon(self._on_update, frame)
            case "changes":
                self._subscriptions.handle_frame(frame)
            case "affinity":
                self._handle_hint(frame["url"], frame["location"])
            case "error":
                if frame["code"] == "session_expired":
                    self._session.restart(frame.get("history_lost", False))
                notice = frame["code"] in FATAL_CODES and self._session.take_pending_notice()
                if notice and self._on_sync:
                    call_soon(self._on_sync, notice)
                raise ClientError(frame["code"], frame["message"], frame.get("retry_after_ms"))
