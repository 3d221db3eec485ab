"""An SDK stops only for the documented reasons, and sends what the game has submitted."""

import asyncio
import json
import math
import socket as sockets
import threading
import time
from contextlib import ExitStack, suppress
from unittest.mock import patch

import pytest
from websockets.asyncio.client import connect
from websockets.exceptions import ConnectionClosed
from websockets.sync.server import ServerConnection

from harness import DRIVER_COMMANDS, start_mock_gateway
from scripted_gateway import confirm_action, receive_actions, send_frame, start_driver
from worldcut._client import _abort_socket, _limit_read_time

for_each_language = pytest.mark.parametrize("language", DRIVER_COMMANDS)


def confirm_first_action(socket: ServerConnection) -> None:
    receive_actions(socket, 1)
    confirm_action(socket, 1)


@for_each_language
def test_text_keeps_its_size(language: str, cleanup: ExitStack) -> None:
    def reply_with_size(socket: ServerConnection) -> None:
        frame = next(frame for frame in map(str, socket) if json.loads(frame)["type"] == "action")
        send_frame(socket, "result", seq=1, epoch=9, ok=True, value=len(frame.encode()))

    driver = start_driver(language, cleanup, reply_with_size)
    action_id = driver.submit_line(json.dumps({"text": "ж" * 12_000}, ensure_ascii=False))
    assert 24_000 < driver.wait_for_result(action_id)["value"] < 24_200


@for_each_language
def test_a_handshake_may_take_longer_than_the_timeout(language: str, cleanup: ExitStack) -> None:
    def delay_handshake(*_: object) -> None:
        time.sleep(3)

    driver = start_driver(language, cleanup, confirm_first_action, process_request=delay_handshake)
    assert driver.wait_for_status(driver.submit_action(kind="pay")) == "durable"


@for_each_language
def test_a_close_during_a_large_write_is_not_final(language: str, cleanup: ExitStack) -> None:
    is_submitted = threading.Event()

    def refuse_actions(socket: ServerConnection) -> None:
        # The unread frames fill both ends' buffers.
        is_submitted.wait()
        time.sleep(0.5)
        socket.socket.shutdown(sockets.SHUT_WR)
        time.sleep(0.2)

    driver = start_driver(language, cleanup, refuse_actions, max_queue=1, compression=None)
    action_ids = [driver.submit_action(text="x" * 50_000) for _ in range(300)]
    is_submitted.set()
    assert driver.wait_for_status(action_ids[0]) == "lost"


def test_python_aborts_a_socket_that_closed_after_a_flush(cleanup: ExitStack) -> None:
    async def close_during_write(url: str) -> None:
        socket = await connect(url, compression=None, write_limit=1 << 30)
        while socket.transport.get_write_buffer_size() == 0:
            await socket.send("x" * (16 << 20))
        socket.transport.close()
        await socket.wait_closed()
        _abort_socket(socket)
        assert socket.transport.is_closing()

    def discard_messages(socket: ServerConnection) -> None:
        with suppress(ConnectionClosed):
            while True:
                socket.recv()

    asyncio.run(close_during_write(start_mock_gateway(discard_messages, cleanup, max_size=None)))


def test_csharp_rejects_the_syntax_of_javascript(cleanup: ExitStack) -> None:
    driver = start_driver("csharp", cleanup)
    numbers = ["0100", "0x10", "+1", "1.", ".5", "-", "1e"]
    others = ["{'a':1}", "{a:1}", "{1:1}", '{"a":1,}', "[1,]", "[,1]", "[/**/1]", '"\\\'"', '"\t"']
    for line in [f'{{"amount":{number}}}' for number in numbers] + others:
        driver.wait_for_event("rejected", id=driver.submit_line(line))


def test_csharp_outlives_an_exception_of_a_callback(cleanup: ExitStack) -> None:
    def run_script(socket: ServerConnection) -> None:
        receive_actions(socket, 1)
        send_frame(socket, "update", throw_exception=True)
        confirm_action(socket, 1)

    driver = start_driver("csharp", cleanup, run_script)
    assert driver.wait_for_status(driver.submit_action(kind="pay")) == "durable"


def test_node_exits_after_closing_a_silent_connection(cleanup: ExitStack) -> None:
    is_finished, is_silent = threading.Event(), threading.Event()

    def stop_answering(socket: ServerConnection) -> None:
        with socket.protocol_mutex:
            is_silent.set()
            is_finished.wait()

    driver = start_driver("typescript", cleanup, stop_answering)
    cleanup.callback(is_finished.set)
    is_silent.wait()
    driver.close_input(timeout_s=10)


@pytest.mark.parametrize("language", ["typescript", "csharp"])
def test_infinite_timeouts_do_not_expire(language: str, cleanup: ExitStack) -> None:
    driver = start_driver(
        language,
        cleanup,
        confirm_first_action,
        driver_options={"has_infinite_timeouts": True},
        process_request=lambda *_: time.sleep(0.2),
    )
    assert driver.wait_for_status(driver.submit_action(kind="pay")) == "durable"


def test_an_infinite_python_timeout_schedules_no_nan_timer() -> None:
    async def list_timer_delays() -> list[float]:
        loop = asyncio.get_running_loop()
        with patch.object(loop, "call_later", wraps=loop.call_later) as call_later:
            async with _limit_read_time(math.inf):
                return [call.args[0] for call in call_later.call_args_list]

    assert asyncio.run(list_timer_delays()) == [math.inf]
