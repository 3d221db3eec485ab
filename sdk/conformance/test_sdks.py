"""What every SDK must do, checked against a real cluster."""

import json
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

import pytest
import trustme
from websockets.sync.client import connect
from websockets.sync.server import ServerConnection

from harness import (
    DRIVER_COMMANDS,
    TARGET_DIRECTORY,
    TIMEOUT_S,
    Cluster,
    Driver,
    start_mock_gateway,
    wait_until,
)

# The number of newer sessions of an actor that evict its oldest one.
EVICTING_SESSION_COUNT = 8
# The default of every SDK.
SILENCE_TIMEOUT_S = 2


class Player:
    """A fresh character that pays another fresh one, through one SDK."""

    def __init__(self, cluster: Cluster, language: str, cleanup: ExitStack) -> None:
        self._cluster, self._language, self._cleanup = cluster, language, cleanup
        self.actor = cluster.take_character()
        self.token = cluster.issue_token(self.actor)
        self.payee = cluster.take_character()

    def start_driver(self, **overrides: Any) -> Driver:
        config = {"gateways": self._cluster.gateways, "token": self.token, "resubmit_lost": False}
        driver = Driver(self._language, config | overrides)
        self._cleanup.callback(driver.kill_process)
        return driver

    def start_on_first_gateway(self, **overrides: Any) -> Driver:
        """Returns a driver that is connected to gateway-0, and also knows gateway-1."""
        self._cluster.kill_nodes("gateway-1")
        # No affinity hint names a URL with this path, so the driver stays on gateway-0.
        gateways = [f"{url}/play" for url in self._cluster.gateways[:2]]
        driver = self.start_driver(gateways=gateways, **overrides)
        driver.wait_for_event("sync")
        self._cluster.start_nodes()
        return driver

    def evict_sessions(self) -> None:
        for index in range(EVICTING_SESSION_COUNT):
            hello = {"type": "hello", "token": self.token, "session": str(index)}
            with connect(self._cluster.gateways[1]) as socket:
                socket.send(json.dumps(hello))
                assert json.loads(socket.recv(TIMEOUT_S))["type"] == "sync"

    def submit_payments(self, driver: Driver, count: int) -> list[int]:
        """Pipelines payments of 1 gold, and waits for their provisional results."""
        action_ids = [
            driver.submit_action(kind="pay", to=self.payee, amount=1) for _ in range(count)
        ]
        for action_id in action_ids:
            assert driver.wait_for_result(action_id) == {"value": {"amount": 1}, "error": None}
        return action_ids


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    # `pause_snapshots` can tell when a refill is due, but not another move.
    with cluster.run_nodes("manager.balance=false"):
        yield cluster


@pytest.fixture(params=DRIVER_COMMANDS)
def player(request: pytest.FixtureRequest, cluster: Cluster) -> Iterator[Player]:
    cluster.start_nodes()
    with ExitStack() as cleanup:
        yield Player(cluster, request.param, cleanup)


def list_statuses(driver: Driver, action_ids: list[int]) -> list[str]:
    return [driver.wait_for_status(action_id) for action_id in action_ids]


def test_pipelined_actions_take_effect_once(player: Player) -> None:
    driver = player.start_driver()
    gold = driver.inspect_gold()
    assert list_statuses(driver, player.submit_payments(driver, 500)) == ["durable"] * 500
    assert driver.inspect_gold() == gold - 500
    assert driver.wait_for_event("update")["update"]["type"] == "update"


def test_the_cmake_example_pays(cluster: Cluster, cleanup: ExitStack) -> None:
    cluster.start_nodes()
    player = Player(cluster, "c", cleanup)
    command = [
        f"{TARGET_DIRECTORY}/sdk/example/pay",
        cluster.gateways[0],
        player.token,
        player.payee,
    ]
    assert subprocess.check_output(command, text=True, timeout=TIMEOUT_S).endswith("paid\n")


def test_views_follow_a_player_over_borders_and_a_rollback(
    cluster: Cluster, player: Player
) -> None:
    driver = player.start_driver(resubmit_lost=True)
    generation = driver.wait_for_event("sync")["generation"]

    def is_shown_after_move(x: float, y: float) -> bool:
        # The workload also moves players, so the move may have to be repeated.
        driver.submit_action(kind="move", x=x, y=y)
        update = driver.wait_for_event("update")["update"]
        own = update["objects"][0]
        return bool(update["generation"] >= generation and (own["x"], own["y"]) == (x, y))

    for x, y in [(50.1, 50.0), (50.7, 49.123), (150.25, 0.001)]:
        wait_until(partial(is_shown_after_move, x, y))
    cluster.kill_nodes(cluster.find_largest_server())
    generation += 1
    wait_until(partial(is_shown_after_move, 151.0, 3.3))


def test_moves_between_gateways_lose_and_repeat_no_action(player: Player) -> None:
    driver = player.start_driver()
    gold = driver.inspect_gold()
    action_ids = []

    def pay_until_moved() -> bool:
        action_ids.append(driver.submit_action(kind="pay", to=player.payee, amount=1))
        if len(action_ids) % 50 == 0:
            coordinate = 2 * len(action_ids) + 50
            driver.submit_action(kind="move", x=coordinate, y=coordinate)
        return driver.count_events("sync") >= 2

    wait_until(pay_until_moved)
    outcomes = [driver.wait_for_event("outcome", id=action_id) for action_id in action_ids]
    assert {outcome["status"] for outcome in outcomes} == {"durable"}
    paid = sum(outcome["result"]["error"] is None for outcome in outcomes)
    assert driver.inspect_gold() == gold - paid


def test_a_failure_is_a_durable_result(player: Player) -> None:
    driver = player.start_driver()
    action_id = driver.submit_action(kind="pay", to=player.payee, amount=10**15)
    outcome = driver.wait_for_event("outcome", id=action_id, status="durable")
    assert outcome["result"] == {"value": None, "error": "insufficient_funds"}


def test_any_json_can_be_submitted(player: Player) -> None:
    driver = player.start_driver()
    text = 'é"\\/\n😀'
    note: object = {"0": None, "a b": [[], {}, "", " ", None, -1.5e-9, True], text: text}
    action_id = driver.submit_action(kind="no_such_action", note=note)
    assert driver.wait_for_result(action_id)["error"] == "invalid_action"


def connect_driver(language: str, url: str, cleanup: ExitStack) -> Driver:
    driver = Driver(language, {"gateways": [url], "token": "", "resubmit_lost": True})
    cleanup.callback(driver.kill_process)
    return driver


def echo_action(socket: ServerConnection, transfer_time_s: float = 0) -> None:
    """Acts as a gateway that returns the first action as an update, and as its result."""
    socket.recv()
    sync = {"type": "sync", "generation": 1, "next_seq": 1, "actor": "1", "resume": "1"}
    socket.send(json.dumps(sync))
    while (frame := json.loads(socket.recv()))["type"] == "ping":
        socket.send('{"type":"pong"}')
    time.sleep(transfer_time_s)
    result: dict[str, Any] = {"type": "result", "seq": 1, "epoch": 1, "ok": True}
    for header in [{"type": "update"}, result]:
        reply = {**header, "value": frame["action"]}
        socket.send(json.dumps(reply, ensure_ascii=False, separators=(",", ":")))


@pytest.mark.parametrize("language", DRIVER_COMMANDS)
def test_any_text_is_sent_and_received_unchanged(language: str) -> None:
    code_points = [*range(0xD800), *range(0xE000, 0x10001), 0x1F600, 0x1FFFF, 0x10FFFF]
    texts = ["".join(map(chr, code_points)), "", " ", "\r\n", "__type", "$type", "$ref"]
    texts += ["2027-01-08T09:00:00.000+02:00", "/Date(0)/"]
    numbers = [2**53 - 1, -1.5e-9, 0.1 + 0.2, 1e300]
    action = {"kind": "say", "texts": {text: text for text in texts}, "numbers": numbers}
    with ExitStack() as cleanup:
        driver = connect_driver(language, start_mock_gateway(echo_action, cleanup), cleanup)
        assert driver.wait_for_result(driver.submit_action(**action))["value"] == action
        assert driver.wait_for_event("update")["update"]["value"] == action


def test_a_result_that_takes_longer_than_the_silence_timeout_arrives() -> None:
    with ExitStack() as cleanup:
        handler = partial(echo_action, transfer_time_s=1.25 * SILENCE_TIMEOUT_S)
        url = start_mock_gateway(handler, cleanup)
        drivers = [connect_driver(language, url, cleanup) for language in DRIVER_COMMANDS]
        action_ids = [driver.submit_action(kind="say") for driver in drivers]
        for driver, action_id in zip(drivers, action_ids, strict=True):
            assert driver.wait_for_result(action_id)["value"] == {"kind": "say"}


@pytest.mark.parametrize("player", ["csharp"], indirect=True)
def test_text_that_is_not_json_is_rejected_before_it_is_sent(player: Player) -> None:
    driver = player.start_driver()
    for line in ["", "{", "{} {}", "[1,,2]", '{"a":undefined}', '{"a":NaN}', "[new Date(0)]"]:
        driver.wait_for_event("rejected", id=driver.submit_line(line))
    assert driver.inspect_gold() >= 1_000


@pytest.mark.parametrize("player", ["csharp"], indirect=True)
def test_only_callbacks_wait_for_the_frame_loop(cluster: Cluster, player: Player) -> None:
    driver = player.start_on_first_gateway(frame_period_ms=16)
    driver.submit_line("pause")
    gold = driver.inspect_gold()
    with cluster.pause_snapshots():
        action_ids = player.submit_payments(driver, 1_000)
        cluster.kill_nodes("gateway-0")
    assert list_statuses(driver, action_ids) == ["durable"] * 1_000
    assert driver.inspect_gold() == gold - 1_000
    driver.submit_line("resume")
    driver.wait_for_event("sync")
    driver.wait_for_event("update")


def test_a_forged_token_stops_the_client(player: Player) -> None:
    driver = player.start_driver(token=player.token[:-8] + "AAAAAAAA")
    assert driver.wait_for_event("closed")["code"] == "unauthorized"


def test_a_full_world_stops_a_login_with_the_time_to_retry(
    player: Player, cleanup: ExitStack
) -> None:
    def refuse_login(connection: ServerConnection) -> None:
        connection.recv()
        error = {"type": "error", "code": "full", "message": "", "retry_after_ms": 7_000}
        connection.send(json.dumps(error))

    driver = player.start_driver(gateways=[start_mock_gateway(refuse_login, cleanup)])
    driver.wait_for_event("closed", code="full", retry_after_ms=7_000)


def test_a_replaced_client_stops_with_unknown_outcomes(cluster: Cluster, player: Player) -> None:
    first = player.start_driver()
    first.wait_for_event("sync")
    with cluster.pause_snapshots():
        action_ids = player.submit_payments(first, 1)
        player.start_driver()
        assert first.wait_for_event("closed")["code"] == "replaced"
    assert list_statuses(first, action_ids) == ["unknown"]


@pytest.mark.parametrize(("resubmit_lost", "status"), [(False, "lost"), (True, "durable")])
def test_a_killed_server_undoes_provisional_results(
    cluster: Cluster, player: Player, resubmit_lost: bool, status: str
) -> None:
    driver = player.start_driver(resubmit_lost=resubmit_lost)
    gold = driver.inspect_gold()
    generation = driver.wait_for_event("sync")["generation"]
    with cluster.pause_snapshots():
        action_ids = player.submit_payments(driver, 10)
        cluster.kill_nodes(cluster.find_largest_server())
        wait_until(lambda: cluster.get_status()["generation"] > generation)
    assert list_statuses(driver, action_ids) == [status] * 10
    assert driver.inspect_gold() == gold - (10 if resubmit_lost else 0)


def test_a_killed_gateway_loses_no_started_action(cluster: Cluster, player: Player) -> None:
    driver = player.start_on_first_gateway()
    gold = driver.inspect_gold()
    with cluster.pause_snapshots():
        action_ids = player.submit_payments(driver, 10)
        cluster.kill_nodes("gateway-0")
    assert list_statuses(driver, action_ids) == ["durable"] * 10
    assert driver.inspect_gold() == gold - 10


def test_a_paused_gateway_is_abandoned_and_fenced(cluster: Cluster, player: Player) -> None:
    driver = player.start_on_first_gateway()
    gold = driver.inspect_gold()
    with cluster.pause_nodes("gateway-0"):
        status = driver.wait_for_status(driver.submit_action(kind="pay", to=player.payee, amount=1))
    # A client that had already left the gateway sends the action to the next one.
    paid = {"lost": 0, "durable": 1}[status]
    assert [driver.inspect_gold(), driver.inspect_gold()] == [gold - paid] * 2


def test_updates_do_not_hide_a_gateway_without_a_leader(cluster: Cluster, player: Player) -> None:
    driver = player.start_driver()
    generation = driver.wait_for_event("sync")["generation"]
    with cluster.pause_nodes("manager-0", "manager-1", "manager-2"):
        time.sleep(2 * SILENCE_TIMEOUT_S)
    assert driver.wait_for_event("sync")["generation"] == generation
    assert driver.inspect_gold() >= 1_000


def test_an_evicted_session_is_never_resubmitted(cluster: Cluster, player: Player) -> None:
    driver = player.start_driver(gateways=cluster.gateways[:1], resubmit_lost=True)
    gold = driver.inspect_gold()
    with cluster.pause_snapshots():
        action_ids = player.submit_payments(driver, 1)
        cluster.kill_nodes("gateway-0")
    player.evict_sessions()
    cluster.start_nodes()
    assert list_statuses(driver, action_ids) == ["unknown"]
    assert driver.inspect_gold() == gold - 1


def test_a_restore_revokes_later_actions(cluster: Cluster, player: Player) -> None:
    driver = player.start_driver(gateways=cluster.gateways[:1], resubmit_lost=True)
    gold = driver.inspect_gold()
    snapshot = cluster.create_snapshot()
    assert list_statuses(driver, player.submit_payments(driver, 1)) == ["durable"]
    with cluster.pause_snapshots():
        action_ids = player.submit_payments(driver, 1)
        cluster.kill_nodes("gateway-0")
    cluster.run_command("snapshot", "restore", str(snapshot), "--yes")
    cluster.start_nodes()
    driver.wait_for_event("sync", restored=snapshot)
    assert list_statuses(driver, action_ids) == ["revoked"]
    assert driver.inspect_gold() == gold


def test_a_record_from_the_stream_matches_the_world_after_restores(
    cluster: Cluster, player: Player
) -> None:
    driver = player.start_driver(resubmit_lost=True)
    gold = driver.inspect_gold()
    statuses: dict[int, str] = {}

    def record_payments(count: int) -> list[int]:
        action_ids = player.submit_payments(driver, count)
        while not statuses.keys() >= set(action_ids):
            [(action_id, status, _)] = driver.read_stream(1)
            statuses[action_id] = status
        return action_ids

    def restore_snapshot(snapshot: int) -> None:
        cluster.run_command("snapshot", "restore", str(snapshot), "--yes")
        driver.wait_for_event("sync", restored=snapshot)

    kept, first_snapshot = record_payments(3), cluster.create_snapshot()
    revoked, second_snapshot = record_payments(5), cluster.create_snapshot()
    restore_snapshot(first_snapshot)
    payments = kept + revoked + record_payments(7)
    assert [statuses[it] for it in payments] == ["durable"] * 3 + ["revoked"] * 5 + ["durable"] * 7
    assert driver.inspect_gold() == gold - 10

    restore_snapshot(second_snapshot)
    payments += record_payments(1)
    expected = ["durable"] * 3 + ["unknown"] * 5 + ["revoked"] * 7 + ["durable"]
    assert [statuses[it] for it in payments] == expected
    assert driver.inspect_gold() == gold - 9


def test_every_sdk_connects_over_tls(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    authority, pem = trustme.CA(), tmp_path / "gateway.pem"
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(pem)
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    for variable in ["SSL_CERT_FILE", "NODE_EXTRA_CA_CERTS"]:
        monkeypatch.setenv(variable, str(tmp_path / "ca.pem"))
    cluster = Cluster(tmp_path / "cluster")
    settings = [f"gateway.tls_certificate={pem}", f"gateway.tls_key={pem}"]
    with cluster.run_nodes(*settings), ExitStack() as cleanup:
        assert cluster.gateways[0].startswith("wss://")
        for language in DRIVER_COMMANDS:
            assert Player(cluster, language, cleanup).start_driver().inspect_gold() >= 1_000
