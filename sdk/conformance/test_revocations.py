"""What every SDK tells the game about actions that the world lacks."""

import json
import threading
from contextlib import ExitStack

import pytest
from websockets.frames import Frame, Opcode
from websockets.sync.server import ServerConnection

from harness import DRIVER_COMMANDS, Driver, start_mock_gateway
from scripted_gateway import confirm_action, receive_actions, send_frame, send_sync, start_driver

pytestmark = pytest.mark.parametrize("language", DRIVER_COMMANDS)


def test_a_result_has_its_start_epoch_and_value_error(language: str, cleanup: ExitStack) -> None:
    def run_script(socket: ServerConnection) -> None:
        receive_actions(socket, 2)
        confirm_action(socket, 1)
        confirm_action(socket, 2, start_epoch=7, value_error={"code": "internal", "message": ""})

    driver = start_driver(language, cleanup, run_script)
    action_ids = [driver.submit_action(kind="pay") for _ in range(2)]
    details = [driver.wait_for_event("details", id=action_id) for action_id in action_ids]
    observed = [(it["start_epoch"], it["value_error"]) for it in details]
    assert observed == [(9, None), (7, "internal")]


def test_only_an_action_that_had_started_is_unknown(language: str, cleanup: ExitStack) -> None:
    def run_script(socket: ServerConnection) -> None:
        receive_actions(socket, 2)
        send_sync(socket, 2, restored=9, revoked_seq=2)

    driver = start_driver(language, cleanup, run_script)
    action_ids = [driver.submit_action(kind="pay") for _ in range(2)]
    assert list(map(driver.wait_for_status, action_ids)) == ["unknown", "revoked"]


@pytest.mark.parametrize(("generation", "expected"), [(2, "durable"), (3, "lost")])
def test_an_action_that_a_patch_overtook_is_sent_again(
    language: str, cleanup: ExitStack, generation: int, expected: str
) -> None:
    def run_script(socket: ServerConnection) -> None:
        receive_actions(socket, 1)
        send_sync(socket, generation, lossless=True)
        if expected == "durable":
            receive_actions(socket, 1)
            confirm_action(socket, 1)

    driver = start_driver(language, cleanup, run_script)
    assert driver.wait_for_status(driver.submit_action(kind="pay")) == expected


def test_the_game_learns_of_a_lost_history(language: str, cleanup: ExitStack) -> None:
    def run_script(socket: ServerConnection) -> None:
        send_frame(socket, "error", code="session_expired", message="", history_lost=True)

    driver = start_driver(language, cleanup, run_script)
    driver.wait_for_event("sync")
    assert driver.count_events("history_lost") == 1


def test_no_revoked_action_is_durable_after_the_notice(language: str, cleanup: ExitStack) -> None:
    seqs = list(range(1, 51))

    def run_script(socket: ServerConnection) -> None:
        receive_actions(socket, len(seqs))
        frames: list[object] = [
            {"type": "result", "seq": seq, "epoch": 9, "ok": True, "value": None} for seq in seqs
        ]
        frames.append({"type": "durable", "snapshot": 9, "seqs": seqs})
        sync = {"type": "sync", "generation": 2, "next_seq": 1, "actor": "7", "resume": "r"}
        frames.append(sync | {"restored": 8})
        # One write, as after a lost TCP segment.
        encoded = (Frame(Opcode.TEXT, json.dumps(frame).encode()) for frame in frames)
        socket.socket.sendall(b"".join(frame.serialize(mask=False) for frame in encoded))

    driver = start_driver(language, cleanup, run_script, compression=None)
    action_ids = [driver.submit_action(kind="pay") for _ in seqs]
    assert driver.read_stream(len(seqs)) == [(it, "durable", None) for it in action_ids]
    assert driver.read_stream(len(seqs)) == [(it, "revoked", 8) for it in action_ids]
    driver.submit_line("reread")
    assert driver.wait_for_event("reread")["status"] == "revoked"
    assert driver.count_events("stream") == 0


@pytest.mark.parametrize(("is_durable", "restored"), [(False, 8), (True, 8), (True, 9)])
def test_a_wait_after_a_notice_returns_no_revoked_result(
    language: str, is_durable: bool, restored: int, cleanup: ExitStack
) -> None:
    def run_script(socket: ServerConnection) -> None:
        receive_actions(socket, 1)
        send_frame(socket, "result", seq=1, epoch=9, ok=True, value=None)
        if is_durable:
            send_frame(socket, "durable", snapshot=9, seqs=[1])
        send_sync(socket, 2, restored=restored)

    driver = start_driver(language, cleanup, run_script)
    driver.submit_action(kind="read_events")
    driver.wait_for_event("sync", restored=restored)
    driver.submit_line("reread")
    assert driver.wait_for_event("reread")["has_result"] == (restored == 9)


@pytest.mark.parametrize("is_durable", [True, False])
def test_a_revoked_action_is_unknown_after_a_restore_that_may_undo_the_first(
    language: str, is_durable: bool, cleanup: ExitStack
) -> None:
    may_undo = threading.Event()
    cleanup.callback(may_undo.set)

    def run_script(socket: ServerConnection) -> None:
        receive_actions(socket, 1)
        if is_durable:
            confirm_action(socket, 1)
        send_sync(socket, 2, restored=8, revoked_seq=1)
        while not may_undo.wait(0.1):
            send_frame(socket, "pong")
        send_sync(socket, 3, restored=15)

    driver = start_driver(language, cleanup, run_script)
    driver.submit_action(kind="pay")
    for restored, expected in [(8, "revoked"), (15, "unknown")]:
        driver.wait_for_event("sync", restored=restored)
        driver.submit_line("reread")
        assert driver.wait_for_event("reread")["status"] == expected
        may_undo.set()


def test_a_client_that_is_refused_after_a_lost_history_reports_that_first(
    language: str, cleanup: ExitStack
) -> None:
    errors: list[dict[str, object]] = [
        {"code": "session_expired", "history_lost": True},
        {"code": "unauthorized"},
    ]

    def serve_connection(socket: ServerConnection) -> None:
        socket.recv()
        if len(errors) == 2:
            send_sync(socket, 1)
            receive_actions(socket, 1)
            confirm_action(socket, 1)
        send_frame(socket, "error", message="", **errors.pop(0))

    gateways = [start_mock_gateway(serve_connection, cleanup)]
    driver = Driver(language, {"gateways": gateways, "token": "t", "resubmit_lost": False})
    cleanup.callback(driver.kill_process)
    driver.submit_action(kind="pay")
    driver.wait_for_event("closed", code="unauthorized")
    assert driver.count_events("history_lost") == 1
