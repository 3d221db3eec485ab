"""Known issues of connections that stall, or whose client is suspended."""

import signal
import threading
import time
from contextlib import ExitStack, suppress

import pytest
from websockets.exceptions import ConnectionClosed
from websockets.sync.server import ServerConnection

from harness import DRIVER_COMMANDS, TIMEOUT_S, wait_until
from scripted_gateway import send_frame, start_driver
from test_views import ENTERED, FRAGMENT, LAST_FRAGMENT, encode_keyframe, encode_record

KEEPALIVE_PERIOD_S = 5


class ReconnectError(AssertionError):
    """The client has reconnected without need."""


def send_fragment(socket: ServerConnection, fragment_type: int, part: bytes) -> None:
    socket.send(bytes([fragment_type]) + part)
    send_frame(socket, "pong")


def check_suspended_client(language: str, cleanup: ExitStack) -> None:
    is_suspended, is_closed = threading.Event(), threading.Event()

    def replace_client(socket: ServerConnection) -> None:
        is_suspended.wait()
        time.sleep(KEEPALIVE_PERIOD_S + 1)
        for tick in range(50):
            send_fragment(socket, LAST_FRAGMENT, encode_keyframe(1, tick, 0))
        socket.ping()
        send_frame(socket, "error", code="replaced", message="")
        socket.close()
        is_closed.set()

    driver = start_driver(language, cleanup, replace_client, close_timeout=0.1)
    driver.send_signal(signal.SIGSTOP)
    is_suspended.set()
    assert is_closed.wait(TIMEOUT_S)
    driver.send_signal(signal.SIGCONT)
    wait_until(lambda: driver.count_events("closed") > 0 or driver.count_events("sync") > 0)
    if driver.count_events("sync") > 0:
        raise ReconnectError(language)
    assert driver.wait_for_event("closed")["code"] == "replaced"


@pytest.mark.xfail(strict=True, raises=ReconnectError)
def test_known_issue_a_suspended_client_reads_replaced_behind_a_ping(cleanup: ExitStack) -> None:
    # The read races with the reset of the connection, so one trial can pass.
    for language in ["rust", "csharp"] * 5:
        check_suspended_client(language, cleanup)


@pytest.mark.xfail(strict=True, raises=ReconnectError)
def test_known_issue_a_doubled_timeout_outlasts_a_stalled_keyframe(cleanup: ExitStack) -> None:
    def ignore_frames(socket: ServerConnection) -> None:
        with suppress(ConnectionClosed):
            list(socket)

    def send_with_stalls(socket: ServerConnection) -> None:
        keyframe = encode_keyframe(1, 1, 0) + encode_record(0, ENTERED, 9, "x" * 100_000)
        with suppress(ConnectionClosed):
            for offset in range(0, 100_000, 4_000):
                send_fragment(socket, FRAGMENT, keyframe[offset : offset + 4_000])
                time.sleep(0.1)
            time.sleep(2.4)
            send_fragment(socket, LAST_FRAGMENT, keyframe[100_000:])
            # This answers the `ping` of the stall.
            send_frame(socket, "pong")
            time.sleep(2.5)
            send_frame(socket, "update")

    def check_language(language: str) -> None:
        driver = start_driver(language, cleanup, ignore_frames, send_with_stalls)
        wait_until(lambda: driver.count_events("update") == 2 or driver.count_events("sync") > 1)
        if driver.count_events("sync") > 1:
            raise ReconnectError(language)

    for language in DRIVER_COMMANDS:
        check_language(language)
