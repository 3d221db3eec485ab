"""Subscriptions and inputs: every SDK at once on a real cluster, and then scripted edge cases."""

import json
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest
from websockets.sync.server import ServerConnection

from harness import DRIVER_COMMANDS, Cluster, Driver
from scripted_gateway import confirm_action, send_frame, send_sync, start_driver
from test_sdks import Player

PLAZA = "0"
LARGE_KEY = 2**63 + 1


def subscribe(driver: Driver, name: str, **options: object) -> int:
    return driver.submit_line("subscribe " + json.dumps({"name": name, **options}))


def send_input(driver: Driver, **fields: object) -> int:
    line_id = driver.submit_line("input " + json.dumps(fields))
    return int(driver.wait_for_event("input", id=line_id)["number"])


def wait_for_changes(
    driver: Driver, subscription: int, condition: Callable[[dict[str, Any]], object]
) -> None:
    while not condition(driver.wait_for_event("changes", id=subscription)):
        pass


def read_lines(driver: Driver, subscription: int, count: int) -> list[str]:
    lines: list[str] = []
    while len(lines) < count:
        changes = driver.wait_for_event("changes", id=subscription)
        assert changes["error"] is None
        lines += [message["text"] for message in changes["messages"]]
    return lines


def run_action(driver: Driver, **action: object) -> Any:
    outcome = driver.wait_for_event("outcome", id=driver.submit_action(**action))
    assert (outcome["status"], outcome["result"]["error"]) == ("durable", None)
    return outcome["result"]["value"]


def test_assets_rows_topics_and_inputs_follow_a_rollback_and_a_restore(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path / "cluster")
    with cluster.run_nodes(), ExitStack() as cleanup:
        players = [Player(cluster, language, cleanup) for language in DRIVER_COMMANDS]
        drivers = [player.start_driver(resubmit_lost=True) for player in players]
        actors = [player.actor for player in players]
        # These are lines 0 to 3 of every driver.
        balances, items, chat, quotes = range(4)
        for driver in drivers:
            subscribe(driver, "balances")
            subscribe(driver, "items")
            subscribe(driver, "chat", object=PLAZA)
            subscribe(driver, "quotes", object=PLAZA, first_key=10, last_key=19)
            driver.wait_for_event("changes", id=chat)
        golds = [driver.inspect_gold() for driver in drivers]
        snapshot = cluster.create_snapshot()
        payer = Player(cluster, "rust", cleanup).start_driver(resubmit_lost=True)

        def check_round(number: int) -> None:
            texts = [f"line {number}.{index}" for index in range(3)]
            for actor in actors:
                run_action(payer, kind="pay", to=actor, amount=1)
            for text in texts:
                run_action(payer, kind="say", text=text)
            for price in (9, 10 + number, 20):
                run_action(payer, kind="set_quote", price=price, quantity=1)
            expected_keys = {str(11 + index) for index in range(number)}
            for driver, gold in zip(drivers, golds, strict=True):
                driver.wait_for_event("changes", id=balances, rows={"0": gold + number})
                assert read_lines(driver, chat, len(texts)) == texts
                wait_for_changes(driver, quotes, lambda it: it["all_rows"].keys() == expected_keys)
                [item] = run_action(driver, kind="loot")["items"]
                wait_for_changes(driver, items, lambda it, item=item: item in it["rows"])  # type: ignore[misc]
                run_action(
                    driver, kind="consume", item=item, gold=driver.inspect_gold() - gold - number
                )
                driver.wait_for_event("changes", id=items, removed=[item])
                input_number = send_input(driver, kind="move", x=150.0 * number, y=50.0)
                while driver.wait_for_event("update")["update"].get("input") != input_number:
                    pass

        check_round(1)
        cluster.kill_nodes(cluster.find_largest_server())
        for driver in drivers:
            driver.wait_for_event("changes", id=chat, has_gap=True)
        check_round(2)
        cluster.run_command("snapshot", "restore", str(snapshot))
        for driver, gold in zip(drivers, golds, strict=True):
            driver.wait_for_event("sync", restored=snapshot)
            driver.wait_for_event("changes", id=quotes, removed=["11", "12"], all_rows={})
            driver.wait_for_event("changes", id=balances, rows={"0": gold})
            refused = subscribe(driver, "balances", object=PLAZA)
            driver.wait_for_event("changes", id=refused, error="forbidden")


def receive_frame(socket: ServerConnection, frame_type: str) -> Any:
    """Also answers pings."""
    while (frame := json.loads(socket.recv()))["type"] != frame_type:
        assert frame["type"] == "ping", frame
        send_frame(socket, "pong")
    return frame


@pytest.mark.parametrize("language", DRIVER_COMMANDS)
def test_a_subscription_continues_after_a_sync(language: str, cleanup: ExitStack) -> None:
    frames = []

    def serve_subscriptions(socket: ServerConnection) -> None:
        rows, topic = (receive_frame(socket, "subscribe") for _ in range(2))
        frames.append(rows)
        first_rows = {"1": None, "2": 2, str(LARGE_KEY): [3]}
        send_frame(socket, "changes", id=rows["id"], keyframe=True, rows=first_rows)
        send_frame(socket, "changes", id=topic["id"], stream="7", seq=4, messages=["a", None])
        receive_frame(socket, "action")
        send_sync(socket, 2)
        frames.extend(receive_frame(socket, "subscribe") for _ in range(2))
        send_frame(socket, "changes", id=rows["id"], keyframe=True, rows={"1": None, "2": 5})
        send_frame(socket, "changes", id=topic["id"], stream="7", seq=6, messages=["b"])
        send_frame(socket, "changes", id=topic["id"], stream="7", seq=9, messages=["c"])
        frames.append(receive_frame(socket, "unsubscribe"))
        send_frame(socket, "changes", id=topic["id"], error={"code": "forbidden", "message": "m"})

    driver = start_driver(language, cleanup, serve_subscriptions)
    rows, topic = subscribe(driver, "orders", object="9", last_key=2**43), subscribe(driver, "chat")
    driver.wait_for_event("changes", id=rows, rows={"1": None, "2": 2, str(LARGE_KEY): [3]})
    driver.wait_for_event("changes", id=topic, messages=["a", None], has_gap=False)
    driver.submit_action(kind="inspect")
    changes = driver.wait_for_event("changes", id=rows)
    assert (changes["rows"], changes["removed"]) == ({"2": 5}, [str(LARGE_KEY)])
    assert changes["all_rows"] == {"1": None, "2": 5}
    driver.wait_for_event("changes", id=topic, messages=["b"], has_gap=False)
    driver.wait_for_event("changes", id=topic, messages=["c"], has_gap=True)
    driver.submit_line(f"unsubscribe {rows}")
    driver.wait_for_event("changes", id=topic, error="forbidden")

    first, second, continued, ended = frames
    assert (first["name"], first["object"], first["last_key"]) == ("orders", "9", str(2**43))
    assert second == first | {"generation": 2}
    assert (continued["stream"], continued["next_seq"], ended["id"]) == ("7", 6, first["id"])


@pytest.mark.parametrize("language", DRIVER_COMMANDS)
def test_the_newest_input_is_repeated_after_a_rollback_and_not_after_a_restore(
    language: str, cleanup: ExitStack
) -> None:
    frames = []

    def serve_inputs(socket: ServerConnection) -> None:
        while (frame := receive_frame(socket, "input"))["number"] < 2:
            pass
        send_sync(socket, 2)
        frames.extend([frame, receive_frame(socket, "input")])
        send_sync(socket, 3, restored=1)
        frames.append(receive_frame(socket, "input"))
        # The keyframe of tick 9 in generation 3 with input 3, and a difference with input 300.
        socket.send(bytes([4, 9, 3, 0, 0, 0, 200, 66, 0, 0, 200, 66, 3, 1, 7, 0]))
        socket.send(bytes([5, 10, 172, 2]))

    driver = start_driver(language, cleanup, serve_inputs)
    assert [send_input(driver, kind="move", x=x) for x in (1, 2)] == [1, 2]
    driver.wait_for_event("sync", restored=1)
    send_input(driver, kind="move", x=3)
    updates = [driver.wait_for_event("update")["update"] for _ in range(2)]
    assert [(it["input"], it["objects"][0]["id"]) for it in updates] == [(3, "7"), (300, "7")]
    sent = [(it["generation"], it["number"], it["input"]["x"]) for it in frames]
    assert sent == [(1, 2, 2), (2, 2, 2), (3, 3, 3)]


def test_a_csharp_exception_drops_no_changes_behind_a_gap(cleanup: ExitStack) -> None:
    def serve_topic(socket: ServerConnection) -> None:
        topic = receive_frame(socket, "subscribe")["id"]
        receive_frame(socket, "action")
        send_frame(socket, "changes", id=topic, stream="7", seq=0, messages=["throw_exception"])
        send_frame(socket, "changes", id=topic, stream="7", seq=5, messages=["b"])
        send_frame(socket, "changes", id=topic, error={"code": "forbidden", "message": ""})
        confirm_action(socket, 1)

    driver = start_driver("csharp", cleanup, serve_topic, driver_options={"frame_period_ms": 5})
    driver.submit_line("pause")
    subscribe(driver, "chat")
    assert driver.wait_for_status(driver.submit_action(kind="pay")) == "durable"
    driver.submit_line("resume")
    driver.wait_for_event("changes", messages=["throw_exception"], has_gap=False)
    driver.wait_for_event("changes", messages=["b"], has_gap=True, error="forbidden")
