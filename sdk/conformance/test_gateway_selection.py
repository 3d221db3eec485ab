"""How every SDK finds a gateway that answers."""

import threading
import time
from contextlib import ExitStack, suppress

import pytest
from websockets.exceptions import ConnectionClosed
from websockets.sync.server import ServerConnection

from harness import DRIVER_COMMANDS, Driver, start_mock_gateway, wait_until
from scripted_gateway import receive_actions, send_frame, send_sync

# One handshake at a time would outlast the connect timeout after six silent gateways.
GATEWAY_COUNT = 14

for_each_language = pytest.mark.parametrize("language", DRIVER_COMMANDS)


def wait_for_session(language: str, gateways: list[str], cleanup: ExitStack) -> None:
    driver = Driver(language, {"gateways": gateways, "token": "t", "resubmit_lost": False})
    cleanup.callback(driver.kill_process)
    wait_until(lambda: driver.count_events("closed") > 0 or driver.count_events("sync") > 0)
    assert driver.count_events("sync") == 1


@for_each_language
def test_silent_gateways_are_tried_concurrently_in_random_order(
    language: str, cleanup: ExitStack
) -> None:
    tried_urls: dict[str, None] = {}
    has_ended = threading.Event()

    def answer_last_gateway(socket: ServerConnection, _: object) -> None:
        tried_urls[f"ws://127.0.0.1:{socket.local_address[1]}"] = None
        if len(tried_urls) < GATEWAY_COUNT:
            has_ended.wait()

    def serve_connection(socket: ServerConnection) -> None:
        with suppress(ConnectionClosed):
            socket.recv()
            send_sync(socket, 1)
            receive_actions(socket, 1)

    gateways = [
        start_mock_gateway(serve_connection, cleanup, process_request=answer_last_gateway)
        for _ in range(GATEWAY_COUNT)
    ]
    cleanup.callback(has_ended.set)
    wait_for_session(language, gateways, cleanup)
    start = gateways.index(next(iter(tried_urls)))
    assert list(tried_urls) != gateways[start:] + gateways[:start]


@for_each_language
def test_a_gateway_that_refuses_hello_is_not_tried_first_again(
    language: str, cleanup: ExitStack
) -> None:
    hello_ports: list[int] = []

    def delay_handshake(*_: object) -> None:
        # The second handshake starts meanwhile, and finishes last.
        time.sleep(0.6)

    def serve_connection(socket: ServerConnection) -> None:
        with suppress(ConnectionClosed):
            socket.recv()
            hello_ports.append(socket.local_address[1])
            if hello_ports[0] == socket.local_address[1]:
                send_frame(socket, "error", code="overloaded", message="")
            else:
                send_sync(socket, 1)
                receive_actions(socket, 1)

    gateways = [
        start_mock_gateway(serve_connection, cleanup, process_request=delay_handshake)
        for _ in range(2)
    ]
    wait_for_session(language, gateways, cleanup)
