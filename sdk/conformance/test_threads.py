"""The order of outcomes and notices in a C# game that reads them on different threads."""

import threading
from contextlib import ExitStack

import pytest
from websockets.sync.server import ServerConnection

from scripted_gateway import confirm_action, receive_actions, send_sync, start_driver


@pytest.mark.parametrize("frame_period_ms", [None, 5])
def test_a_csharp_notice_waits_for_a_thread_that_has_just_read_an_outcome(
    frame_period_ms: int | None, cleanup: ExitStack
) -> None:
    has_read = threading.Event()
    cleanup.callback(has_read.set)

    def run_script(socket: ServerConnection) -> None:
        receive_actions(socket, 1)
        confirm_action(socket, 1)
        has_read.wait()
        send_sync(socket, 2, restored=8)

    options = {"frame_period_ms": frame_period_ms, "record_delay_ms": 100}
    driver = start_driver("csharp", cleanup, run_script, driver_options=options)
    driver.wait_for_event("read", id=driver.submit_action(kind="pay"))
    has_read.set()
    driver.wait_for_event("sync", restored=8)
    assert driver.count_events("outcome") == 1
