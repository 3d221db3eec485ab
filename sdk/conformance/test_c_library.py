"""The C library with a silent resolver, in an exit handler, and with a game that polls late."""

import json
import subprocess
from contextlib import ExitStack

from websockets.sync.server import ServerConnection

from harness import TARGET_DIRECTORY, TIMEOUT_S, start_mock_gateway
from scripted_gateway import Script, confirm_action, receive_actions, send_frame, send_sync


def run_scenario(name: str, cleanup: ExitStack, script: Script = lambda _: None) -> list[str]:
    """Returns the output of a scenario of drivers/lifecycle.c. `script` follows each `sync`."""

    def serve_connection(socket: ServerConnection) -> None:
        socket.recv()
        send_sync(socket, 1)
        script(socket)

    url = start_mock_gateway(serve_connection, cleanup)
    command = [f"{TARGET_DIRECTORY}/sdk/lifecycle", name, url]
    return subprocess.check_output(command, text=True, timeout=TIMEOUT_S).splitlines()


def test_a_silent_resolver_does_not_extend_the_connect_timeout(cleanup: ExitStack) -> None:
    assert run_scenario("connect_during_lookup", cleanup) == ["unreachable"]


def test_a_silent_resolver_does_not_block_the_destruction(cleanup: ExitStack) -> None:
    assert run_scenario("destroy_during_lookup", cleanup) == ["destroyed"]


def test_an_exit_handler_can_call_the_library(cleanup: ExitStack) -> None:
    def confirm_first_action(socket: ServerConnection) -> None:
        receive_actions(socket, 1)
        confirm_action(socket, 1)
        receive_actions(socket, 1)

    lines = run_scenario("call_in_exit_handler", cleanup, confirm_first_action)
    assert lines == ["invalid_argument", "destroyed", "destroyed"]


def test_all_changes_precede_the_closure(cleanup: ExitStack) -> None:
    sequence_numbers = range(0, 2_000, 2)

    def send_gaps(socket: ServerConnection) -> None:
        frames = map(json.loads, socket)
        topic = next(frame["id"] for frame in frames if frame["type"] == "subscribe")
        for seq in sequence_numbers:
            send_frame(socket, "changes", id=topic, stream="7", seq=seq, messages=[seq])
        send_frame(socket, "error", code="replaced", message="")
        receive_actions(socket, 1)

    lines = run_scenario("poll_after_closure", cleanup, send_gaps)
    assert lines[-2:] == ["closed", "replaced"]
    assert [json.loads(it)["messages"] for it in lines[:-2]] == [[it] for it in sequence_numbers]
