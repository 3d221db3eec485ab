"""The order of outcomes and notices in a C# game that reads them on different threads."""

import threading
import time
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


def test_a_csharp_outcome_from_after_a_restore_waits_for_the_notice(cleanup: ExitStack) -> None:
    def run_script(socket: ServerConnection) -> None:
        receive_actions(socket, 1)
        send_sync(socket, 2, restored=8, revoked_seq=1)
        receive_actions(socket, 1)
        confirm_action(socket, 1)

    options = {"frame_period_ms": 900, "record_delay_ms": 0}
    driver = start_driver("csharp", cleanup, run_script, driver_options=options)
    action_ids = [driver.submit_action(kind="pay") for _ in range(2)]
    driver.wait_for_event("sync", restored=8)
    assert not driver.has_preceded_last_event("outcome", id=action_ids[1])
    assert list(map(driver.wait_for_status, action_ids)) == ["revoked", "durable"]


def test_the_wait_of_a_csharp_notice_does_not_count_as_silence(cleanup: ExitStack) -> None:
    def run_script(socket: ServerConnection) -> None:
        receive_actions(socket, 1)
        # The client would handle a buffered frame before it starts the timeout.
        time.sleep(0.3)
        send_sync(socket, 2, restored=8, revoked_seq=1)
        receive_actions(socket, 1)
        confirm_action(socket, 1)

    driver = start_driver("csharp", cleanup, run_script, driver_options={"frame_period_ms": 5})
    driver.submit_line("pause")
    driver.submit_action(kind="pay")
    time.sleep(3.5)
    driver.submit_line("resume")
    driver.wait_for_event("sync", restored=8)
    # Only the first connection confirms actions.
    assert driver.wait_for_status(driver.submit_action(kind="pay")) == "durable"


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a Task cannot change")
def test_known_issue_a_stored_csharp_task_accounts_for_a_later_notice(cleanup: ExitStack) -> None:
    has_read = threading.Event()
    cleanup.callback(has_read.set)

    def run_script(socket: ServerConnection) -> None:
        receive_actions(socket, 1)
        confirm_action(socket, 1)
        has_read.wait()
        send_sync(socket, 2, restored=8)

    driver = start_driver("csharp", cleanup, run_script)
    assert driver.wait_for_status(driver.submit_action(kind="pay")) == "durable"
    has_read.set()
    driver.wait_for_event("sync", restored=8)
    driver.submit_line("reread")
    reread = driver.wait_for_event("reread")
    assert reread["status"] == "revoked"
    if reread["stored_status"] != "revoked":
        pytest.fail(f"the stored task is still {reread['stored_status']}")
