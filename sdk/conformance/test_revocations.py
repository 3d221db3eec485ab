"""What every SDK tells the game about actions that the world lacks, with a scripted gateway."""

import json
from collections.abc import Callable, Iterator
from contextlib import ExitStack

import pytest
from websockets.sync.server import ServerConnection

from harness import DRIVER_COMMANDS, Driver, start_mock_gateway

Script = Callable[[ServerConnection], None]
StartDriver = Callable[..., Driver]


def send_frame(socket: ServerConnection, frame_type: str, **fields: object) -> None:
    socket.send(json.dumps({"type": frame_type, **fields}))


def send_sync(socket: ServerConnection, generation: int, **fields: object) -> None:
    send_frame(socket, "sync", generation=generation, next_seq=1, actor="7", resume="r", **fields)


def receive_actions(socket: ServerConnection, count: int) -> None:
    """Also answers pings. It returns when the driver has sent `count` actions or has ended."""
    for message in socket:
        frame_type = json.loads(message)["type"]
        if frame_type == "ping":
            send_frame(socket, "pong")
        count -= frame_type == "action"
        if count == 0:
            return


def confirm_action(socket: ServerConnection, seq: int, **fields: object) -> None:
    send_frame(socket, "result", seq=seq, epoch=9, ok=True, value=None, **fields)
    send_frame(socket, "durable", snapshot=9, seqs=[seq])


@pytest.fixture(params=DRIVER_COMMANDS)
def start_driver(request: pytest.FixtureRequest) -> Iterator[StartDriver]:
    """Starts a driver whose connections each get a `sync`, and then the next of `scripts`."""
    with ExitStack() as cleanup:

        def start(*scripts: Script) -> Driver:
            remaining = list(scripts)

            def serve_connection(socket: ServerConnection) -> None:
                socket.recv()
                send_sync(socket, 1)
                if remaining:
                    remaining.pop(0)(socket)
                receive_actions(socket, 1_000)

            gateways = [start_mock_gateway(serve_connection, cleanup)]
            config = {"gateways": gateways, "token": "t", "resubmit_lost": False}
            driver = Driver(request.param, config)
            cleanup.callback(driver.kill_process)
            driver.wait_for_event("sync")
            return driver

        yield start


def test_a_result_has_its_start_epoch_and_value_error(start_driver: StartDriver) -> None:
    def run_script(socket: ServerConnection) -> None:
        receive_actions(socket, 2)
        confirm_action(socket, 1)
        confirm_action(socket, 2, start_epoch=7, value_error={"code": "internal", "message": ""})

    driver = start_driver(run_script)
    action_ids = [driver.submit_action(kind="pay") for _ in range(2)]
    details = [driver.wait_for_event("details", id=action_id) for action_id in action_ids]
    observed = [(it["start_epoch"], it["value_error"]) for it in details]
    assert observed == [(9, None), (7, "internal")]


def test_only_an_action_that_had_started_is_unknown(start_driver: StartDriver) -> None:
    def run_script(socket: ServerConnection) -> None:
        receive_actions(socket, 2)
        send_sync(socket, 2, restored=9, revoked_seq=2)

    driver = start_driver(run_script)
    action_ids = [driver.submit_action(kind="pay") for _ in range(2)]
    assert list(map(driver.wait_for_status, action_ids)) == ["unknown", "revoked"]


def test_the_game_learns_of_a_lost_history(start_driver: StartDriver) -> None:
    def run_script(socket: ServerConnection) -> None:
        send_frame(socket, "error", code="session_expired", message="", history_lost=True)

    driver = start_driver(run_script)
    driver.wait_for_event("sync")
    assert driver.count_events("history_lost") == 1
