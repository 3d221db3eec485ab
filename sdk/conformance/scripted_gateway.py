"""A gateway whose frames a test chooses."""

import json
from collections.abc import Callable
from contextlib import ExitStack
from typing import Any

from websockets.sync.server import ServerConnection

from harness import Driver, start_mock_gateway

Script = Callable[[ServerConnection], None]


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


def confirm_action(socket: ServerConnection, seq: int, epoch: int = 9, **fields: object) -> None:
    send_frame(socket, "result", seq=seq, epoch=epoch, ok=True, value=None, **fields)
    send_frame(socket, "durable", snapshot=epoch, seqs=[seq])


def start_driver(
    language: str,
    cleanup: ExitStack,
    *scripts: Script,
    driver_options: dict[str, Any] | None = None,
    **options: Any,
) -> Driver:
    """Starts a driver whose connections each get a `sync`, and then the next of `scripts`."""
    remaining = list(scripts)

    def serve_connection(socket: ServerConnection) -> None:
        socket.recv()
        send_sync(socket, 1)
        if remaining:
            remaining.pop(0)(socket)
        receive_actions(socket, 1_000)

    gateways = [start_mock_gateway(serve_connection, cleanup, **options)]
    config = {"gateways": gateways, "token": "t", "resubmit_lost": False}
    driver = Driver(language, config | (driver_options or {}))
    cleanup.callback(driver.kill_process)
    driver.wait_for_event("sync")
    return driver
