"""Known issues of connections that stall, or whose client is suspended."""

import signal
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from websockets.exceptions import ConnectionClosed
from websockets.sync.server import ServerConnection

from harness import DRIVER_COMMANDS, TIMEOUT_S, Cluster, Driver, wait_until
from scripted_gateway import send_frame, start_driver
from test_views import (
    ENTERED,
    FRAGMENT,
    LAST_FRAGMENT,
    encode_keyframe,
    encode_record,
    encode_values,
)

KEEPALIVE_PERIOD_S = 5
# A gateway's longest delay before a WebSocket ping, and before it closes a socket after an error.
MAX_PING_DELAY_S, CLOSE_TIMEOUT_S = 40, 2


class ReconnectError(AssertionError):
    """The client has reconnected without need."""


def send_fragment(socket: ServerConnection, fragment_type: int, part: bytes) -> None:
    socket.send(bytes([fragment_type]) + part)
    send_frame(socket, "pong")


def ignore_frames(socket: ServerConnection) -> None:
    with suppress(ConnectionClosed):
        list(socket)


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


def test_a_suspended_rust_client_reads_replaced_behind_a_ping(cleanup: ExitStack) -> None:
    # The read races with the reset of the connection, so one trial can pass.
    for _ in range(5):
        check_suspended_client("rust", cleanup)


def test_a_client_that_is_suspended_past_the_ping_delay_displaces_no_login(tmp_path: Path) -> None:
    def start_client(language: str, token: str) -> Driver:
        config = {"gateways": cluster.gateways[:1], "token": token, "resubmit_lost": False}
        driver = Driver(language, config)
        cleanup.callback(driver.kill_process)
        driver.wait_for_event("sync")
        return driver

    def count_reconnects(driver: Driver) -> int:
        wait_until(lambda: driver.count_events("closed") + driver.count_events("sync") > 0)
        return driver.count_events("sync")

    cluster, languages = Cluster(tmp_path), [*DRIVER_COMMANDS] * 2
    with cluster.run_nodes(), ExitStack() as cleanup:
        tokens = [cluster.issue_token(cluster.take_character()) for _ in languages]
        drivers = list(map(start_client, languages, tokens))
        for driver in drivers:
            driver.send_signal(signal.SIGSTOP)
        time.sleep(MAX_PING_DELAY_S + 1)
        for token in tokens:
            start_client("rust", token)
        time.sleep(CLOSE_TIMEOUT_S + 1)
        for driver in drivers:
            driver.send_signal(signal.SIGCONT)
        assert list(map(count_reconnects, drivers)) == [0] * len(drivers), languages
        assert {driver.wait_for_event("closed")["code"] for driver in drivers} == {"replaced"}


@pytest.mark.parametrize("language", DRIVER_COMMANDS)
def test_a_doubled_timeout_outlasts_a_stalled_keyframe(language: str, cleanup: ExitStack) -> None:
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

    driver = start_driver(language, cleanup, ignore_frames, send_with_stalls)
    wait_until(lambda: driver.count_events("update") == 2 or driver.count_events("sync") > 1)
    assert driver.count_events("sync") == 1


@pytest.mark.parametrize("language", DRIVER_COMMANDS)
def test_a_doubled_timeout_outlasts_a_stalled_difference(language: str, cleanup: ExitStack) -> None:
    def send_with_stalls(socket: ServerConnection) -> None:
        difference = encode_values(1, 2) + encode_record(0, ENTERED, 9, "x" * 20_000)
        with suppress(ConnectionClosed):
            socket.send(encode_keyframe(1, 1, 0))
            send_fragment(socket, FRAGMENT, difference[:16_384])
            time.sleep(2.4)
            send_fragment(socket, LAST_FRAGMENT, difference[16_384:])
            time.sleep(2.5)
            send_frame(socket, "update")

    driver = start_driver(language, cleanup, ignore_frames, send_with_stalls)
    wait_until(lambda: driver.count_events("update") == 3 or driver.count_events("sync") > 1)
    assert driver.count_events("sync") == 1
