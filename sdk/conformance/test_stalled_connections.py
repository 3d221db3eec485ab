"""Connections that stall, or whose client is suspended."""

import itertools
import json
import signal
import socket as sockets
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import pytest
from websockets.exceptions import ConnectionClosed
from websockets.sync.client import ClientConnection, connect
from websockets.sync.server import ServerConnection
from websockets.uri import parse_uri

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


def send_fragment(socket: ServerConnection, fragment_type: int, part: bytes) -> None:
    socket.send(bytes([fragment_type]) + part)
    send_frame(socket, "pong")


def ignore_frames(socket: ServerConnection) -> None:
    with suppress(ConnectionClosed):
        list(socket)


def exchange_hello(socket: ClientConnection, **fields: str) -> Any:
    socket.send(json.dumps({"type": "hello", **fields}))
    return json.loads(socket.recv(TIMEOUT_S))


def start_client(language: str, url: str, token: str, cleanup: ExitStack) -> Driver:
    driver = Driver(language, {"gateways": [url], "token": token, "resubmit_lost": False})
    cleanup.callback(driver.kill_process)
    driver.wait_for_event("sync")
    return driver


def wait_for_reconnect(driver: Driver) -> bool:
    """Returns False if the client stops instead."""
    wait_until(lambda: driver.count_events("closed") > 0 or driver.count_events("sync") > 0)
    return driver.count_events("sync") > 0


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
    assert not wait_for_reconnect(driver)
    assert driver.wait_for_event("closed")["code"] == "replaced"


def test_a_suspended_rust_client_reads_replaced_behind_a_ping(cleanup: ExitStack) -> None:
    # The read races with the reset of the connection, so one trial can pass.
    for _ in range(5):
        check_suspended_client("rust", cleanup)


@pytest.mark.parametrize("language", DRIVER_COMMANDS)
def test_a_client_that_is_suspended_before_a_pong_reads_replaced(
    language: str, cleanup: ExitStack
) -> None:
    has_ping, is_suspended = threading.Event(), threading.Event()

    def replace_client(socket: ServerConnection) -> None:
        assert json.loads(socket.recv())["type"] == "ping"
        has_ping.set()
        is_suspended.wait(TIMEOUT_S)
        send_frame(socket, "pong")
        send_frame(socket, "error", code="replaced", message="")

    driver = start_driver(language, cleanup, replace_client)
    assert has_ping.wait(TIMEOUT_S)
    with driver.suspend_past_silence_timeout():
        is_suspended.set()
    assert not wait_for_reconnect(driver)
    assert driver.wait_for_event("closed")["code"] == "replaced"


def test_a_client_that_is_suspended_past_the_ping_delay_displaces_no_login(tmp_path: Path) -> None:
    cluster, languages = Cluster(tmp_path), [*DRIVER_COMMANDS] * 2
    with cluster.run_nodes(), ExitStack() as cleanup:
        tokens = [cluster.issue_token(cluster.take_character()) for _ in languages]
        url, pairs = cluster.gateways[0], zip(languages, tokens, strict=True)
        drivers = [start_client(language, url, token, cleanup) for language, token in pairs]
        for driver in drivers:
            driver.send_signal(signal.SIGSTOP)
        time.sleep(MAX_PING_DELAY_S + 1)
        logins = [start_client("rust", url, token, cleanup) for token in tokens]
        time.sleep(CLOSE_TIMEOUT_S + 1)
        for driver in drivers:
            driver.send_signal(signal.SIGCONT)
        # A `sync` proves no reconnect here, since a rollback causes one too.
        wait_until(lambda: sum(it.count_events("closed") for it in drivers + logins) >= len(tokens))
        assert [login.count_events("closed") for login in logins] == [0] * len(tokens), languages
        assert {driver.wait_for_event("closed")["code"] for driver in drivers} == {"replaced"}


def test_replaced_arrives_behind_output_that_was_unread_for_seconds(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path)
    with cluster.run_nodes(), sockets.socket() as stream:
        url, token = cluster.gateways[0], cluster.issue_token(cluster.take_character())
        stream.setsockopt(sockets.SOL_SOCKET, sockets.SO_RCVBUF, 4_096)
        stream.connect((parse_uri(url).host, parse_uri(url).port))
        with connect(url, sock=stream, max_queue=1) as old, ExitStack() as cleanup:
            generation = exchange_hello(old, token=token, session="old")["generation"]
            action = {"type": "action", "generation": generation, "action": {"kind": "inspect"}}
            for seq in range(1, 1_000):
                old.send(json.dumps(action | {"seq": seq}))
            # The results fill the receive buffer meanwhile.
            cluster.create_snapshot()
            new = cleanup.enter_context(connect(url))
            assert exchange_hello(new, token=token, session="new")["type"] == "sync"
            time.sleep(CLOSE_TIMEOUT_S + 1)
            # A closed socket would answer this with a reset, and discard its unsent bytes.
            old.send('{"type":"ping"}')
            frames = (json.loads(old.recv(TIMEOUT_S)) for _ in itertools.count())
            assert next(it for it in frames if it["type"] == "error")["code"] == "replaced"


def test_a_client_that_missed_replaced_displaces_no_login(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path)
    with cluster.run_nodes(), ExitStack() as cleanup:
        tokens = {it: cluster.issue_token(cluster.take_character()) for it in DRIVER_COMMANDS}
        drivers = [start_client(it, cluster.gateways[0], tokens[it], cleanup) for it in tokens]
        for driver in drivers:
            driver.send_signal(signal.SIGSTOP)
        cluster.kill_nodes("gateway-0")
        cluster.start_nodes()
        for driver, token in zip(drivers, tokens.values(), strict=True):
            login = start_client("rust", cluster.gateways[1], token, cleanup)
            driver.send_signal(signal.SIGCONT)
            assert not wait_for_reconnect(driver)
            assert driver.wait_for_event("closed")["code"] == "replaced"
            assert login.inspect_gold() >= 1_000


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
