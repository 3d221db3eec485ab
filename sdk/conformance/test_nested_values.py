"""Values that are nested beyond Python's default recursion limit."""

import sys
from contextlib import ExitStack

from websockets.sync.server import ServerConnection

from scripted_gateway import receive_actions, send_frame, start_driver


def test_python_decodes_a_reply_of_1_100_levels(cleanup: ExitStack) -> None:
    cleanup.callback(sys.setrecursionlimit, sys.getrecursionlimit())
    sys.setrecursionlimit(5_000)
    value: object = None
    for index in range(550):
        value = {'[{"é\\,:': [index, -1.5e-9, True, "", "} \\", {}, [], value], "": None}

    def send_reply(socket: ServerConnection) -> None:
        receive_actions(socket, 1)
        send_frame(socket, "result", seq=1, epoch=9, ok=True, value=value)
        send_frame(socket, "durable", snapshot=9, seqs=[1])

    driver = start_driver("python", cleanup, send_reply)
    driver.submit_action(kind="say")
    outcome = driver.wait_for_event("outcome")
    assert outcome["status"] == "durable"
    assert outcome["result"]["value"] == value
