"""The outcome stream of a C# game whose threads stall."""

import json
import threading
import time
from contextlib import ExitStack, suppress

import pytest
from websockets.sync.server import ServerConnection

from scripted_gateway import confirm_action, receive_actions, send_frame, send_sync, start_driver

# It is longer than the silence timeout.
STALL_TIME_S = 3.5


def answer_pings_until(socket: ServerConnection, event: threading.Event) -> None:
    """The client would rightly leave a gateway that is silent while a slow test waits."""
    while not event.is_set():
        with suppress(TimeoutError):
            assert json.loads(socket.recv(timeout=0.02))["type"] == "ping"
            send_frame(socket, "pong")


@pytest.mark.parametrize("frame_period_ms", [None, 5])
def test_a_stalled_csharp_callback_records_the_revocation_last_and_keeps_its_connection(
    frame_period_ms: int | None, cleanup: ExitStack
) -> None:
    has_read = threading.Event()
    cleanup.callback(has_read.set)

    def run_script(socket: ServerConnection) -> None:
        receive_actions(socket, 1)
        # The client would handle a buffered frame before it starts the timeout.
        time.sleep(0.3)
        confirm_action(socket, 1)
        answer_pings_until(socket, has_read)
        send_sync(socket, 2, restored=8)
        receive_actions(socket, 1)
        confirm_action(socket, 1, epoch=20)

    options = {"frame_period_ms": frame_period_ms}
    driver = start_driver("csharp", cleanup, run_script, driver_options=options)
    driver.submit_line("block")
    driver.submit_action(kind="pay")
    driver.wait_for_event("blocked")
    has_read.set()
    time.sleep(STALL_TIME_S)
    driver.submit_line("unblock")
    driver.wait_for_event("sync", restored=8)
    assert driver.has_preceded_last_event("stream", status="revoked")
    # Only the first connection confirms actions.
    driver.submit_action(kind="pay")
    assert driver.read_stream(3) == [(0, "durable", None), (0, "revoked", 8), (1, "durable", None)]


def test_a_paused_csharp_context_delays_no_handle_and_gets_the_stream_in_order(
    cleanup: ExitStack,
) -> None:
    def run_script(socket: ServerConnection) -> None:
        receive_actions(socket, 2)
        confirm_action(socket, 1)
        send_sync(socket, 2, restored=8, revoked_seq=1)
        receive_actions(socket, 1)
        confirm_action(socket, 1, epoch=20)

    driver = start_driver("csharp", cleanup, run_script, driver_options={"frame_period_ms": 5})
    driver.submit_line("pause")
    driver.submit_action(kind="pay")
    assert driver.wait_for_status(driver.submit_action(kind="pay")) == "revoked"
    assert driver.wait_for_status(driver.submit_action(kind="pay")) == "durable"
    driver.submit_line("resume")
    driver.wait_for_event("sync", restored=8)
    assert not driver.has_preceded_last_event("stream", action_id=2)
    expected = [(0, "durable", None), (0, "revoked", 8), (1, "revoked", 8), (2, "durable", None)]
    assert driver.read_stream(4) == expected
