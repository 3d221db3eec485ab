"""How every SDK follows affinity hints, with the test playing the gateways."""

import json
import queue
import socket as sockets
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from typing import Any

import pytest
from websockets.exceptions import ConnectionClosed
from websockets.sync.server import ServerConnection

from harness import DRIVER_COMMANDS, TIMEOUT_S, Driver, start_mock_gateway, wait_until

LOCATION = 7


def send_frame(socket: ServerConnection, frame_type: str, **fields: object) -> None:
    socket.send(json.dumps({"type": frame_type, **fields}))


def send_sync(socket: ServerConnection, next_seq: int, generation: int = 1) -> None:
    send_frame(socket, "sync", generation=generation, next_seq=next_seq, actor="1", resume="r")


def finish_action(socket: ServerConnection, seq: int) -> None:
    send_frame(socket, "result", seq=seq, epoch=1, ok=True, value=None)
    send_frame(socket, "durable", snapshot=1, seqs=[seq])


def receive_frame(socket: ServerConnection) -> Any:
    while (frame := json.loads(socket.recv(TIMEOUT_S)))["type"] == "ping":
        send_frame(socket, "pong")
    return frame


class Listener(sockets.socket):
    """Records each accepted TCP connection, even if no handshake or `hello` follows."""

    def __init__(self) -> None:
        super().__init__()
        self.peers: list[Any] = []
        self.bind(("127.0.0.1", 0))
        self.listen()

    def accept(self) -> tuple[sockets.socket, Any]:
        connection, peer = super().accept()
        self.peers.append(peer)
        return connection, peer

    def take_connection_count(self) -> int:
        """Counts the connections since the last call. They are accepted before its own probe."""
        with sockets.create_connection(self.getsockname()) as probe:
            wait_until(lambda: probe.getsockname() in self.peers)
            count = self.peers.index(probe.getsockname())
        del self.peers[: count + 1]
        return count


class Scenario:
    """A driver that is configured with two gateways, and has sent two actions to `source`."""

    def __init__(self, language: str, cleanup: ExitStack) -> None:
        # Each has its `hello`. A client abandons the slower of two handshakes without one.
        self.connections: queue.Queue[tuple[ServerConnection, Any]] = queue.Queue()
        has_ended = threading.Event()

        def hold_connection(socket: ServerConnection) -> None:
            with suppress(ConnectionClosed):
                self.connections.put((socket, json.loads(socket.recv())))
                has_ended.wait()

        self._listeners = [Listener() for _ in range(3)]
        *urls, self.unlisted_url = [
            start_mock_gateway(hold_connection, cleanup, sock=it) for it in self._listeners
        ]
        cleanup.callback(has_ended.set)
        self.driver = Driver(language, {"gateways": urls, "token": "t", "resubmit_lost": False})
        cleanup.callback(self.driver.kill_process)
        self.source, self._hello = self.connections.get(timeout=TIMEOUT_S)
        self.source_url = f"ws://127.0.0.1:{self.source.local_address[1]}"
        [self.target_url] = set(urls) - {self.source_url}
        assert self._hello["affinity"] is True
        send_sync(self.source, next_seq=1)
        assert [self.submit_action(self.source), self.submit_action(self.source)] == [1, 2]
        assert self.take_connection_count() >= 1

    def take_connection_count(self) -> int:
        return sum(listener.take_connection_count() for listener in self._listeners)

    def submit_action(self, socket: ServerConnection) -> int:
        """Returns the `seq` with which the action arrives at `socket`."""
        self.driver.submit_action(kind="say")
        return int(receive_frame(socket)["seq"])

    def start_move(self) -> ServerConnection:
        send_frame(self.source, "affinity", url=self.target_url, location=LOCATION)
        target, hello = self.connections.get(timeout=TIMEOUT_S)
        assert hello == self._hello | {"resume": "r", "location": LOCATION}
        assert self.take_connection_count() == 1
        return target

    def assert_hints_ignored(self, socket: ServerConnection, urls: list[str]) -> None:
        for url in urls:
            send_frame(socket, "affinity", url=url, location=LOCATION)
        time.sleep(0.3)
        assert self.submit_action(socket) == 3
        assert self.take_connection_count() == 0


@pytest.fixture(params=DRIVER_COMMANDS)
def scenario(request: pytest.FixtureRequest) -> Iterator[Scenario]:
    with ExitStack() as cleanup:
        yield Scenario(request.param, cleanup)


def test_a_move_repeats_only_the_action_that_it_overtook(scenario: Scenario) -> None:
    target = scenario.start_move()
    send_frame(scenario.source, "error", code="replaced", message="")
    time.sleep(0.1)
    send_sync(target, next_seq=2)
    assert [receive_frame(target)["seq"], scenario.submit_action(target)] == [2, 3]
    for action_id in range(3):
        finish_action(target, action_id + 1)
        assert scenario.driver.wait_for_status(action_id) == "durable"


def test_a_client_that_is_suspended_during_a_move_reads_replaced(scenario: Scenario) -> None:
    target, driver = scenario.start_move(), scenario.driver
    with driver.suspend_past_silence_timeout():
        send_sync(target, next_seq=3)
        send_frame(target, "error", code="replaced", message="")
    wait_until(lambda: driver.count_events("closed") > 0 or not scenario.connections.empty())
    assert scenario.take_connection_count() == 0
    assert driver.wait_for_event("closed")["code"] == "replaced"


def test_a_rollback_during_a_move_loses_actions_as_usual(scenario: Scenario) -> None:
    send_sync(scenario.start_move(), next_seq=2, generation=2)
    assert scenario.driver.wait_for_status(1) == "lost"


@pytest.mark.parametrize("code", ["unauthorized", "declined"])
def test_a_refused_move_continues_on_the_old_connection(scenario: Scenario, code: str) -> None:
    target = scenario.start_move()
    finish_action(scenario.source, 1)
    time.sleep(0.1)
    send_frame(target, "error", code=code, message="")
    assert scenario.driver.wait_for_status(0) == "durable"
    scenario.assert_hints_ignored(scenario.source, [scenario.target_url])


def test_a_hint_right_after_a_move_is_ignored(scenario: Scenario) -> None:
    target = scenario.start_move()
    send_sync(target, next_seq=3)
    scenario.assert_hints_ignored(target, [scenario.source_url])


def test_a_hint_must_name_a_configured_url_with_its_scheme(scenario: Scenario) -> None:
    other_scheme = scenario.target_url.replace("ws:", "wss:")
    urls = [scenario.unlisted_url, other_scheme, f"{scenario.target_url}/path", "", "no URL"]
    scenario.assert_hints_ignored(scenario.source, urls)
    scenario.start_move()
