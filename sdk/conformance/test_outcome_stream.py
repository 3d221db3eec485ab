"""Every SDK turns the same frames into the same sequence of outcome events."""

import json
from contextlib import ExitStack

import pytest
from websockets.sync.server import ServerConnection

from harness import DRIVER_COMMANDS, Driver, start_mock_gateway, wait_until
from scripted_gateway import confirm_action, receive_actions, send_frame, send_sync, start_driver

pytestmark = pytest.mark.parametrize("language", DRIVER_COMMANDS)


def submit_actions(driver: Driver, count: int) -> list[int]:
    return [driver.submit_action(kind="pay") for _ in range(count)]


def test_a_restore_names_each_action_that_it_affects(language: str, cleanup: ExitStack) -> None:
    def run_script(socket: ServerConnection) -> None:
        receive_actions(socket, 5)
        confirm_action(socket, 1, epoch=8)
        confirm_action(socket, 3)
        confirm_action(socket, 3)
        confirm_action(socket, 2, start_epoch=8)
        send_sync(socket, 2, restored=8, revoked_seq=5)
        receive_actions(socket, 1)
        confirm_action(socket, 1, epoch=20)
        send_sync(socket, 3, restored=15)

    driver = start_driver(language, cleanup, run_script)
    submit_actions(driver, 5)
    assert driver.read_stream(3) == [(action_id, "durable", None) for action_id in (0, 2, 1)]
    expected = [(2, "revoked", 8), (1, "unknown", 8), (3, "unknown", 8), (4, "revoked", 8)]
    assert driver.read_stream(4) == expected
    submit_actions(driver, 1)
    assert driver.read_stream(1) == [(5, "durable", None)]
    assert driver.read_stream(3) == [(2, "unknown", 15), (4, "unknown", 15), (5, "revoked", 15)]


def test_a_restore_does_not_revise_a_lost_action(language: str, cleanup: ExitStack) -> None:
    def run_script(socket: ServerConnection) -> None:
        receive_actions(socket, 3)
        send_sync(socket, 2)
        receive_actions(socket, 1)
        send_sync(socket, 3, restored=8)

    driver = start_driver(language, cleanup, run_script)
    action_ids = submit_actions(driver, 3)
    assert driver.read_stream(3) == [(action_id, "lost", None) for action_id in action_ids]
    submit_actions(driver, 1)
    assert driver.read_stream(1) == [(3, "unknown", 8)]


def test_a_lost_history_makes_a_lost_action_unknown(language: str, cleanup: ExitStack) -> None:
    def run_script(socket: ServerConnection) -> None:
        receive_actions(socket, 1)
        send_sync(socket, 2)
        send_sync(socket, 3, restored=8)
        send_frame(socket, "error", code="session_expired", message="", history_lost=True)

    driver = start_driver(language, cleanup, run_script)
    submit_actions(driver, 1)
    assert driver.read_stream(2) == [(0, "lost", None), (0, "unknown", None)]


def test_a_lost_history_ends_the_resubmission_of_an_action(
    language: str, cleanup: ExitStack
) -> None:
    def run_script(socket: ServerConnection) -> None:
        receive_actions(socket, 1)
        # The error may reach the SDK before it has sent the action again.
        send_sync(socket, 2)
        send_frame(socket, "error", code="session_expired", message="", history_lost=True)

    driver = start_driver(language, cleanup, run_script, driver_options={"resubmit_lost": True})
    submit_actions(driver, 1)
    assert driver.read_stream(1) == [(0, "unknown", None)]


@pytest.mark.parametrize(
    ("code", "history_lost", "unknown_ids"),
    [("session_expired", True, [0, 1]), ("session_expired", False, [1]), ("replaced", False, [1])],
)
def test_only_an_error_with_a_lost_history_revises_a_durable_action(
    language: str, code: str, history_lost: bool, unknown_ids: list[int], cleanup: ExitStack
) -> None:
    def run_script(socket: ServerConnection) -> None:
        receive_actions(socket, 2)
        confirm_action(socket, 1)
        send_frame(socket, "error", code=code, message="", history_lost=history_lost)

    driver = start_driver(language, cleanup, run_script)
    submit_actions(driver, 2)
    assert driver.wait_for_event("stream")["result"] == {"value": None, "error": None}
    assert driver.read_stream(len(unknown_ids)) == [(it, "unknown", None) for it in unknown_ids]


def test_a_forgotten_action_is_not_revised(language: str, cleanup: ExitStack) -> None:
    def run_script(socket: ServerConnection) -> None:
        for seq in (1, 2, 3):
            receive_actions(socket, 1)
            confirm_action(socket, seq)
        send_sync(socket, 2, restored=8)

    driver = start_driver(language, cleanup, run_script)
    submit_actions(driver, 2)
    driver.read_stream(2)
    driver.submit_line("forget 1")
    assert driver.wait_for_event("result", id=driver.submit_action(kind="pay"))["action_id"] == 2
    assert driver.read_stream(3) == [(2, "durable", None), (1, "revoked", 8), (2, "revoked", 8)]


@pytest.mark.parametrize("is_restore", [True, False])
def test_hello_names_what_the_client_has_seen_across_an_eviction_until_a_notice(
    language: str, is_restore: bool, cleanup: ExitStack
) -> None:
    hellos: list[tuple[object, ...]] = []

    def serve_connection(socket: ServerConnection) -> None:
        hello = json.loads(socket.recv())
        hellos.append(tuple(map(hello.get, ["durable_epoch", "resume", "expired_resume"])))
        if len(hellos) == 1:
            send_sync(socket, 1)
            receive_actions(socket, 2)
            confirm_action(socket, 2, epoch=12)
            confirm_action(socket, 1, epoch=11)
        elif len(hellos) >= 4 and is_restore:
            send_sync(socket, 2, restored=8)
        else:
            is_lost = len(hellos) >= 4
            send_frame(socket, "error", code="session_expired", message="", history_lost=is_lost)

    gateways = [start_mock_gateway(serve_connection, cleanup)]
    driver = Driver(language, {"gateways": gateways, "token": "t", "resubmit_lost": False})
    cleanup.callback(driver.kill_process)
    submit_actions(driver, 2)
    wait_until(lambda: len(hellos) >= 5)
    assert hellos[:4] == [(None, None, None), (12, "r", None), (12, None, "r"), (12, None, "r")]
    assert hellos[4] == (None, "r" if is_restore else None, None)
