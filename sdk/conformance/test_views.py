"""How every SDK reads binary views, with frames that the test encodes from `docs/protocol.md`."""

import asyncio
import json
import struct
import threading
import time
from contextlib import ExitStack, suppress
from typing import Any

import pytest
from websockets.exceptions import ConnectionClosed
from websockets.sync.server import ServerConnection

from harness import DRIVER_COMMANDS, Driver, start_mock_gateway, wait_until
from scripted_gateway import receive_actions, send_frame, send_sync, start_driver
from worldcut import Client

ENTERED, MOVED, EDITED = 1, 2, 4
REMOVE, REPLACE, INSERT = 0, 1, 2
FRAGMENT, LAST_FRAGMENT = 2, 3
MANY_ROW_COUNT = 600_000
MAX_ID = 2**64 - 1
KIND = 'wölf "🐺"' * 20


def encode_values(*values: int | str | bytes) -> bytes:
    output = bytearray()
    for value in values:
        if isinstance(value, int):
            while value >= 128:
                value, low_bits = divmod(value, 128)
                output.append(128 + low_bits)
            output.append(value)
        elif isinstance(value, str):
            output += encode_values(len(value.encode()), value.encode())
        else:
            output += value
    return bytes(output)


def encode_move(start: tuple[float, float], end: tuple[float, float]) -> bytes:
    old_bits, new_bits = (struct.unpack("<2i", struct.pack("<2f", *it)) for it in (start, end))
    differences = [new - old for old, new in zip(old_bits, new_bits, strict=True)]
    return encode_values(*(2 * it if it >= 0 else -2 * it - 1 for it in differences))


def encode_keyframe(generation: int, tick: int, own_handle: int) -> bytes:
    return encode_values(0, tick, generation, own_handle, struct.pack("<2f", 400, 200))


def encode_record(gap: int, flags: int, *values: int | str | bytes) -> bytes:
    return encode_values(8 * gap + flags, *values)


def encode_entry(gap: int, entry: dict[str, Any]) -> bytes:
    move = encode_move((0, 0), (entry["x"], entry["y"]))
    return encode_record(gap, ENTERED | MOVED, int(entry["id"]), entry["kind"], move)


def list_steps() -> list[tuple[bytes, int, int, list[dict[str, Any]]]]:
    """Returns frames, each with the expected generation, tick and objects."""
    player = {"id": "9", "kind": "player", "x": 0.1, "y": 100.0}
    twin = player | {"id": "8"}
    wolf = {"id": str(MAX_ID), "kind": KIND, "x": 399.99997, "y": 100.0}
    chests = [{"id": id, "kind": "", "x": 0.1, "y": y} for id, y in [("20", 105.0), ("100", 95.0)]]
    keyframe = encode_keyframe(1, 2**40, 2) + encode_entry(0, chests[1]) + encode_entry(1, twin)
    keyframe += encode_entry(1, player) + encode_entry(300, wolf) + encode_entry(1, chests[0])

    insertions = encode_values(3, INSERT, 0, "Buff", MAX_ID, '{"é":[1]}')
    insertions += encode_values(INSERT, 0, "Health", 0, "93", INSERT, 1, "Buff", 4, "null")
    move = encode_move((399.99997, 100), (12.345678, 99.5))
    insertion = encode_values(1, 5) + encode_record(302, MOVED | EDITED, move, insertions)
    components = {"Health": {"0": 93}, "Buff": {"4": None, str(MAX_ID): {"é": [1]}}}
    moved_wolf = wolf | {"x": 12.345678, "y": 99.5, "components": components}

    removal = encode_values(1, 6) + encode_record(0, 0) + encode_record(1, 0)
    removal += encode_record(301, EDITED, 3, REMOVE, 0, REPLACE, 0, '"x"', REMOVE, 1)
    edited_wolf = moved_wolf | {"components": {"Buff": {"4": "x"}}}
    return [
        (keyframe, 1, 2**40, [player, twin, wolf, *chests]),
        (encode_values(1, 4), 1, 4, [player, twin, wolf, *chests]),
        (insertion, 1, 5, [player, twin, *chests, moved_wolf]),
        (removal, 1, 6, [player, chests[0], edited_wolf]),
        (encode_values(1, 7) + encode_entry(0, twin), 1, 7, [player, twin, chests[0], edited_wolf]),
        (encode_keyframe(2, 3, 302) + encode_entry(302, player), 2, 3, [player]),
        (encode_keyframe(2, 4, 0), 2, 4, []),
    ]


def send_steps(socket: ServerConnection) -> None:
    assert json.loads(socket.recv())["binary_views"] is True
    socket.send('{"type":"sync","generation":1,"next_seq":1,"actor":"9","resume":"r"}')
    for frame, *_ in list_steps():
        socket.send(frame)


@pytest.mark.parametrize("language", DRIVER_COMMANDS)
def test_each_binary_frame_becomes_an_update_with_the_whole_view(language: str) -> None:
    with ExitStack() as cleanup:
        url = start_mock_gateway(send_steps, cleanup)
        driver = Driver(language, {"gateways": [url], "token": "", "resubmit_lost": False})
        cleanup.callback(driver.kill_process)
        for _, generation, tick, objects in list_steps():
            expected = {"type": "update", "generation": generation, "tick": tick}
            assert driver.wait_for_event("update")["update"] == expected | {"objects": objects}


def send_many_edits(socket: ServerConnection) -> None:
    socket.recv()
    socket.send('{"type":"sync","generation":1,"next_seq":1,"actor":"9","resume":"r"}')
    edits = encode_values(INSERT, 0, "Block", 1, "1") * MANY_ROW_COUNT
    edits += encode_values(REMOVE, 0) * (MANY_ROW_COUNT - 1)
    record = encode_record(0, ENTERED | EDITED, 9, "plot", 2 * MANY_ROW_COUNT - 1, edits)
    socket.send(encode_keyframe(1, 1, 0) + record)


@pytest.mark.parametrize("language", DRIVER_COMMANDS)
def test_edits_of_many_rows_take_linear_time(language: str) -> None:
    """In quadratic time an SDK would move terabytes."""
    with ExitStack() as cleanup:
        url = start_mock_gateway(send_many_edits, cleanup, compression=None)
        driver = Driver(language, {"gateways": [url], "token": "", "resubmit_lost": False})
        cleanup.callback(driver.kill_process)
        [plot] = driver.wait_for_event("update")["update"]["objects"]
        assert plot["components"] == {"Block": {"1": 1}}


@pytest.mark.parametrize("language", DRIVER_COMMANDS)
def test_keyframes_that_outlast_the_timeout_cost_one_reconnect(
    language: str, cleanup: ExitStack
) -> None:
    def send_slow_keyframes(socket: ServerConnection) -> None:
        for tick in (1, 2):
            send_frame(socket, "pong")
            # A client gets nothing while a frame crosses a slow link.
            time.sleep(2.5)
            record = encode_record(0, ENTERED, 9, "x" * 100_000)
            socket.send(encode_keyframe(1, tick, 0) + record)

    def time_out(socket: ServerConnection) -> None:
        with suppress(ConnectionClosed):
            for _ in socket:
                pass

    driver = start_driver(language, cleanup, time_out, send_slow_keyframes, compression=None)
    wait_until(lambda: driver.count_events("update") == 2 or driver.count_events("sync") > 1)
    assert driver.count_events("sync") == 1


@pytest.mark.parametrize("language", DRIVER_COMMANDS)
def test_a_keyframe_has_no_size_limit(language: str, cleanup: ExitStack) -> None:
    def send_large_keyframe(socket: ServerConnection) -> None:
        # Its first row is removed again, so that the driver has little to print.
        edits = encode_values(INSERT, 0, "Sign", 1, "1" * (65 << 20), REMOVE, 0)
        socket.send(
            encode_keyframe(1, 1, 0) + encode_record(0, ENTERED | EDITED, 9, "plot", 2, edits)
        )

    # A busy host may need several connections, each with a longer timeout.
    driver = start_driver(language, cleanup, *[send_large_keyframe] * 6, compression=None)
    [plot] = driver.wait_for_event("update")["update"]["objects"]
    assert plot["kind"] == "plot"


@pytest.mark.parametrize("language", DRIVER_COMMANDS)
def test_a_component_may_have_the_name_of_a_builtin_property(
    language: str, cleanup: ExitStack
) -> None:
    names = ["constructor", "__proto__", "toString"]

    def send_keyframe(socket: ServerConnection) -> None:
        edits = b"".join(
            encode_values(INSERT, 0, name, key, "1") for name in names for key in (1, 2)
        )
        record = encode_record(0, ENTERED | EDITED, 9, "plot", 2 * len(names), edits)
        socket.send(encode_keyframe(1, 1, 0) + record)

    driver = start_driver(language, cleanup, send_keyframe)
    [plot] = driver.wait_for_event("update")["update"]["objects"]
    assert plot["components"] == {name: {"1": 1, "2": 1} for name in names}


@pytest.mark.parametrize("language", DRIVER_COMMANDS)
def test_a_keyframe_in_fragments_outlasts_the_timeout_without_a_reconnect(
    language: str, cleanup: ExitStack
) -> None:
    keyframe = encode_keyframe(1, 1, 0) + encode_record(0, ENTERED, 9, KIND)
    hellos: list[dict[str, Any]] = []

    def serve_connection(socket: ServerConnection) -> None:
        hellos.append(json.loads(socket.recv()))
        send_sync(socket, 1)
        for index, byte in enumerate(keyframe, 1):
            socket.send(bytes([LAST_FRAGMENT if index == len(keyframe) else FRAGMENT, byte]))
            send_frame(socket, "pong")
            # The first connection ends within the frame.
            if len(hellos) == 1:
                return
            time.sleep(3 / len(keyframe))
        with suppress(ConnectionClosed):
            receive_actions(socket, 1)

    url = start_mock_gateway(serve_connection, cleanup)
    driver = Driver(language, {"gateways": [url], "token": "", "resubmit_lost": False})
    cleanup.callback(driver.kill_process)
    [plot] = driver.wait_for_event("update")["update"]["objects"]
    assert plot["kind"] == KIND
    assert [hello["view_fragments"] for hello in hellos] == [True, True]


@pytest.mark.parametrize("language", DRIVER_COMMANDS)
def test_the_timeout_stays_doubled_while_each_fragment_outlasts_the_initial_one(
    language: str, cleanup: ExitStack
) -> None:
    keyframe = encode_keyframe(1, 1, 0) + encode_record(0, ENTERED, 9, KIND)
    hellos: list[object] = []

    def serve_connection(socket: ServerConnection) -> None:
        hellos.append(socket.recv())
        fragment_time_s = 2.6 if len(hellos) <= 2 else 0
        send_sync(socket, 1)
        with suppress(ConnectionClosed):
            for fragment_type, part in [(FRAGMENT, keyframe[:9]), (LAST_FRAGMENT, keyframe[9:])]:
                time.sleep(fragment_time_s)
                socket.send(bytes([fragment_type]) + part)
                send_frame(socket, "pong")
            receive_actions(socket, 1)

    url = start_mock_gateway(serve_connection, cleanup)
    driver = Driver(language, {"gateways": [url], "token": "", "resubmit_lost": False})
    cleanup.callback(driver.kill_process)
    driver.wait_for_event("update")
    assert len(hellos) <= 2


@pytest.mark.parametrize("language", DRIVER_COMMANDS)
def test_the_timeout_stays_doubled_until_a_keyframe_is_complete(
    language: str, cleanup: ExitStack
) -> None:
    keyframe = encode_keyframe(1, 1, 0) + encode_record(0, ENTERED, 9, KIND)

    def send_with_stall(socket: ServerConnection) -> None:
        for byte in keyframe[:12]:
            socket.send(bytes([FRAGMENT, byte]))
            send_frame(socket, "pong")
            time.sleep(0.2)
        time.sleep(2.4)
        socket.send(bytes([LAST_FRAGMENT]) + keyframe[12:])

    driver = start_driver(language, cleanup, send_with_stall, send_with_stall)
    driver.wait_for_event("update")
    assert driver.count_events("sync") <= 1


@pytest.mark.parametrize("language", DRIVER_COMMANDS)
def test_a_client_that_gets_unrequested_pongs_still_sends_pings(
    language: str, cleanup: ExitStack
) -> None:
    ping_indexes: list[int] = []

    def send_pongs(socket: ServerConnection) -> None:
        for index in range(80):
            send_frame(socket, "pong")
            with suppress(TimeoutError):
                assert json.loads(socket.recv(timeout=0.1))["type"] == "ping"
                ping_indexes.append(index)
        send_sync(socket, 2)

    start_driver(language, cleanup, send_pongs).wait_for_event("sync", generation=2)
    assert 2 <= len(ping_indexes) < 20, ping_indexes


def test_python_reads_many_buffered_notifications_in_one_iteration(cleanup: ExitStack) -> None:
    has_connected, has_sent = threading.Event(), threading.Event()
    updates: list[object] = []

    def serve_connection(socket: ServerConnection) -> None:
        socket.recv()
        send_sync(socket, 1)
        has_connected.wait(30)
        for _ in range(500):
            send_frame(socket, "update", event={})
        has_sent.set()
        with suppress(ConnectionClosed):
            receive_actions(socket, 1)

    async def count_iterations() -> int:
        gateways, iteration_count = [start_mock_gateway(serve_connection, cleanup)], 0
        async with Client(gateways, "t", on_update=updates.append, silence_timeout_s=60):
            has_connected.set()
            assert has_sent.wait(30)
            while len(updates) < 500 and iteration_count < 100:
                iteration_count += 1
                render_frame()
                await asyncio.sleep(0)
        return iteration_count

    def render_frame() -> None:
        time.sleep(0.01)

    assert asyncio.run(count_iterations()) < 100
