"""Falsifies a correct history in one way at a time, to show that each check can fail."""

import json
from collections.abc import Callable
from copy import deepcopy
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

from worldcut_checker.checks import check_history
from worldcut_checker.history import Json, get_export_path

OFFER = {
    "kind": "trade_offer",
    "to": "B",
    "give": {"gold": 3, "items": ["a"]},
    "take": {"gold": 1, "items": []},
}
ACCEPTANCE = {"kind": "trade_accept", "from": "A", "offer": "o"}
EVENTS: list[Json] = [
    {"id": "e", "epoch": 8, "value": {"number": 1}},
    {"id": "f", "epoch": 9, "value": {"number": 2}},
]
OTHER_EXPORT = {"event": "export", "snapshot": 7, "digest": "other"}
EXCHANGE = {"paid": OFFER["take"], "received": OFFER["give"]}


def send_action(connection: int, generation: int, seq: int, action: Json) -> Json:
    frame = {"type": "action", "generation": generation, "seq": seq, "action": action}
    return {"event": "send", "connection": connection, "frame": frame}


def receive_frame(connection: int, frame_type: str, **fields: Any) -> Json:
    return {"event": "receive", "connection": connection, "frame": {"type": frame_type, **fields}}


def receive_sync(connection: int, generation: int, next_seq: int, **fields: Any) -> Json:
    fields |= {"generation": generation, "next_seq": next_seq, "resume": "r"}
    return receive_frame(connection, "sync", actor=" AB"[connection], **fields)


def receive_result(connection: int, seq: int, epoch: int, value: Any) -> Json:
    return receive_frame(connection, "result", seq=seq, epoch=epoch, ok=True, value=value)


def receive_durable(connection: int, seq: int, epoch: int) -> Json:
    return receive_frame(connection, "durable", seqs=[seq], snapshot=epoch)


def run_command(arguments: str, output: Json) -> Json:
    fields = {"exit_status": 0, "output": output, "stderr": ""}
    return {"event": "command", "arguments": arguments.split(), **fields}


def build_status(generation: int, snapshot_id: int) -> Json:
    node = {"name": "server-0", "role": "server", "machine": "m", "up": True, "pid": 1}
    node |= {"data_directory": "d", "object_count": 3, "max_tick_gap_ms": 100}
    status = {"state": "running", "generation": generation, "gateways": [], "dashboard": ""}
    return run_command(
        "status",
        status | {"newest_complete_snapshot": snapshot_id, "nodes": [node], "warnings": []},
    )


def build_export(
    gold: tuple[int, int], items: tuple[list[str], list[str]], in_flight_gold: int = 0
) -> list[Json]:
    """Returns the records of characters A and B, a migrating chest, a message and the ledger."""
    common: Json = {"type": "object", "kind": "character", "server": "s", "migrating": False}
    common |= {"payload": {"size": 4}}
    ledger = {"gold_minted": 205, "gold_destroyed": 5, "items_minted": 3, "items_destroyed": 1}
    return [
        common | {"id": "A", "gold": gold[0], "items": items[0]},
        common | {"id": "B", "gold": gold[1], "items": items[1]},
        common | {"id": "C", "gold": 0, "items": [], "kind": "chest", "migrating": True},
        {"type": "message", "to": "B", "gold": in_flight_gold, "items": []},
        {"type": "ledger", **ledger, "objects_created": 4, "objects_destroyed": 1},
    ]


@dataclass
class Run:
    """Events by label, in order, and exports by snapshot id."""

    events: dict[str, Json]
    exports: dict[int, list[Json]]

    def edit_frame(self, label: str, **fields: Any) -> None:
        self.events[label]["frame"].update(fields)

    def remove_events(self, *labels: str) -> None:
        for label in labels:
            del self.events[label]

    def insert_events(self, next_label: str, *events: Json) -> None:
        items = list(self.events.items())
        index = list(self.events).index(next_label)
        items[index:index] = [(f"inserted {i}", event) for i, event in enumerate(events)]
        self.events = dict(items)

    def move_gold(self, snapshot_id: int, amount: int) -> None:
        """Moves gold from A to B, which keeps every total."""
        self.exports[snapshot_id][0]["gold"] -= amount
        self.exports[snapshot_id][1]["gold"] += amount

    def list_violations(self, directory: Path) -> list[str]:
        (directory / "exports").mkdir()
        events = [
            *self.events.values(),
            *({"event": "export", "snapshot": i, "digest": "d"} for i in self.exports),
        ]
        events = [{"time": t, "start_time": t, **event} for t, event in enumerate(events, 1)]
        files = {get_export_path(directory, id_): lines for id_, lines in self.exports.items()}
        for path, lines in (files | {directory / "history.jsonl": events}).items():
            path.write_text("".join(json.dumps(line) + "\n" for line in lines))
        report, _ = check_history(directory, max_tick_gap_ms=100)
        return [f"{promise}: {description}" for promise, description in report.violations]


def build_run() -> Run:
    """A pays and trades with B. A rollback loses a payment, and a restore revokes a theft."""
    payment = {"kind": "pay", "to": "B", "amount": 10}
    events = {
        "baseline": {"event": "baseline", "snapshot": 1},
        "open A": {"event": "open", "connection": 1, "url": "first"},
        "open B": {"event": "open", "connection": 2, "url": "second"},
        "attach A": {"event": "attach", "connection": 1, "actor": "A", "session": "a"},
        "attach B": {"event": "attach", "connection": 2, "actor": "B", "session": "b"},
        "sync A": receive_sync(1, 1, 1),
        "sync B": receive_sync(2, 1, 1),
        "pay": send_action(1, 1, 1, payment),
        "repeat": send_action(1, 1, 1, payment),
        "pay result": receive_result(1, 1, 3, {"amount": 10}),
        "pay durable": receive_durable(1, 1, 3),
        "offer": send_action(1, 1, 2, OFFER),
        "offer result": receive_result(1, 2, 4, {"offer": "o"}),
        "offer durable": receive_durable(1, 2, 4),
        "accept": send_action(2, 1, 1, ACCEPTANCE),
        "accept result": receive_result(2, 1, 4, EXCHANGE),
        "accept durable": receive_durable(2, 1, 4),
        "view": receive_frame(1, "update", generation=1, objects=[{"id": "A"}, {"id": "B"}]),
        "status": build_status(1, 4),
        "lost": send_action(1, 1, 3, payment),
        "lost result": receive_result(1, 3, 5, {"amount": 10}),
        "fault": {"event": "fault_start", "name": "kill_server"},
        "kill": {"event": "disruption", "kind": "kill", "nodes": [{"role": "server", "pid": 2}]},
        "rollback A": receive_sync(1, 2, 3),
        "rollback B": receive_sync(2, 2, 2),
        "steal": send_action(2, 2, 2, {"kind": "steal", "from": "A", "max_amount": 7}),
        "steal result": receive_result(2, 2, 8, {"amount": 7}),
        "steal durable": receive_durable(2, 2, 8),
        "restore start": {"event": "command_start", "arguments": ["snapshot", "restore", "7"]},
        "restore": run_command("snapshot restore 7", {"id": 10}),
        "restored A": receive_sync(1, 3, 1, restored=7),
        "restored B": receive_sync(2, 3, 1, restored=7),
        "last status": build_status(3, 10),
        "observation": {"event": "observation", "promise": "P1", "subject": "s", "observed": 1},
        "settled": {"event": "settled"},
    }
    events["observation"]["allowed"] = [1]
    events["pay result"]["frame"]["start_epoch"] = 2
    exports = {
        1: build_export((100, 100), (["a"], ["b"])),
        2: build_export((90, 100), (["a"], ["b"]), in_flight_gold=10),
        7: build_export((88, 112), ([], ["a", "b"])),
        8: build_export((81, 119), ([], ["a", "b"])),
        10: build_export((88, 112), ([], ["a", "b"])),
    }
    return deepcopy(Run(events, exports))


def move_item(run: Run) -> None:
    run.exports[7][0]["items"].append(run.exports[7][1]["items"].pop(0))


def accept_twice(run: Run) -> None:
    result, durable = receive_result(2, 3, 9, EXCHANGE), receive_durable(2, 3, 9)
    run.insert_events("restore start", send_action(2, 2, 3, ACCEPTANCE), result, durable)


def reuse_offer_id(run: Run) -> None:
    run.edit_frame("lost", action=OFFER)
    run.edit_frame("lost result", value={"offer": "o"})


def include_later_action(run: Run) -> None:
    """Snapshot 7 gets a theft that B sent only after it had seen epoch 8."""
    theft = {"kind": "steal", "from": "A", "max_amount": 20}
    result, durable = receive_result(2, 3, 9, {"amount": 20}), receive_durable(2, 3, 9)
    run.insert_events("restore start", send_action(2, 2, 3, theft), result, durable)
    run.move_gold(7, 20)


def fail_payment(run: Run, code: str) -> None:
    run.edit_frame("lost result", ok=False, error={"code": code, "message": ""})


def fail_verification(run: Run, violation: str) -> None:
    command = run_command("snapshot verify 7", {"violations": [violation]})
    run.insert_events("steal", command | {"exit_status": 1, "stderr": "invalid"})


def add_warning(run: Run, text: str) -> None:
    run.events["status"]["output"]["warnings"].append(text)


def warn_after_failed_reads(run: Run, store: str, block_count: int) -> None:
    """Two reads of store-0 fail, which only a status after the fault shows. `store` warns later."""
    status = build_status(1, 0)
    status["output"]["warnings"].append("store-0 has found 2 unreadable or corrupt blocks")
    run.insert_events(
        "pay",
        {"event": "fault_start", "name": "failing_reads"},
        {"event": "damage", "kind": "fail_reads", "name": "store-0"},
        {"event": "fault_end"},
        status,
    )
    add_warning(run, f"{store} has found {block_count} unreadable or corrupt blocks")


def warn_after_corruption(run: Run, store: str) -> None:
    run.insert_events("pay", {"event": "damage", "kind": "corrupt", "name": "store-1"})
    add_warning(run, f"{store} has found 2 unreadable or corrupt blocks")


def report_gaps_after_pause(run: Run, later_gap_ms: int) -> None:
    """A pause causes a gap of 800 ms. Long after its end the server reports `later_gap_ms`."""
    statuses = [build_status(1, 0) for _ in range(11)]
    for status, gap_ms in zip(statuses, [800] * 10 + [later_gap_ms], strict=True):
        status["output"]["nodes"][0]["max_tick_gap_ms"] = gap_ms
    nodes = [{"role": "server", "pid": 1}]
    pause = {"event": "disruption", "kind": "short_pause", "nodes": nodes}
    start, end = {"event": "fault_start", "name": "short_pause"}, {"event": "fault_end"}
    run.insert_events("pay", start, pause, end, *statuses)


def block_cluster(run: Run, reason: str) -> None:
    run.events["status"] = build_status(1, 3)
    run.events["status"]["output"].update(state="blocked", reason=reason)


def kill_machine_with_two_rollbacks(run: Run) -> None:
    run.events["kill"]["nodes"].append({"role": "server", "pid": 3})
    run.events["last status"] = build_status(4, 10)


def recover_managers(run: Run, generation: int) -> None:
    command = {"event": "command_start", "arguments": ["manager", "recover"]}
    run.insert_events("settled", command, build_status(generation, 10))


def miss_restores(run: Run, snapshot_ids: list[int], restored: int) -> None:
    """B is offline from before the first restore until after those of `snapshot_ids`."""
    run.remove_events("restored B")
    events: list[Json] = []
    for generation, snapshot_id in enumerate(snapshot_ids, 4):
        output = {"id": 10 * generation, "generation": generation}
        command = run_command(f"snapshot restore {snapshot_id}", output)
        events += [{"event": "command_start", "arguments": command["arguments"]}, command]
        run.exports[output["id"]] = run.exports[snapshot_id]
    sync = receive_sync(2, 3 + len(snapshot_ids), 1, restored=restored)
    run.insert_events("settled", *events, sync)


def redo_after_seen_undo(run: Run) -> None:
    """B reconnects after the undoing, so its theft stands until the restore is redone."""
    miss_restores(run, [8, 10], restored=10)
    run.events["inserted 2"] = receive_sync(2, 4, 1, restored=8)


def publish_events(run: Run, *deliveries: list[Json], acknowledged: str | None = None) -> None:
    """A publishes the numbers 1 and 2 in epochs 8 and 9. B reads each of `deliveries`."""
    events = []
    for seq, number in [(3, 1), (4, 2)]:
        events.append(send_action(1, 2, seq, {"kind": "publish", "number": number}))
        events += [receive_result(1, seq, 7 + number, None), receive_durable(1, seq, 7 + number)]
    request = {"kind": "read_events", "shard": 0, "acknowledged": acknowledged}
    for seq, delivery in enumerate(deliveries, 3):
        events += [send_action(2, 2, seq, request), receive_result(2, seq, 9, {"events": delivery})]
    run.insert_events("restore start", *events)


def act_after_another_client(run: Run, url: str, next_label: str) -> None:
    """B opens its connection before `next_label`, and then gets an epoch below A's."""
    run.remove_events("open B", "attach B", "sync B")
    opening = {"event": "open", "connection": 2, "url": url}
    attachment = {"event": "attach", "connection": 2, "actor": "B", "session": "b"}
    run.insert_events(next_label, opening, attachment, receive_sync(2, 1, 1))
    run.edit_frame("accept result", epoch=3)


def quarantine_handler(run: Run, object_id: str, omitted_event: str = "") -> None:
    names = [name for name in ("fatal_request", "handler_failure") if name != omitted_event]
    run.insert_events("status", *({"event": name, "object": "16384"} for name in names))
    add_warning(run, f"quarantined after a hang: the handler on object {object_id}")


def start_probation(run: Run, *killed_names: str) -> None:
    nodes = [{"name": name, "role": "server", "pid": 9} for name in killed_names]
    run.insert_events("status", *(run.events["kill"] | {"nodes": [node]} for node in nodes))
    add_warning(run, "on probation for repeated failures, until healthy for 10 s: server-1")


def exit_after_quarantine(run: Run, delay_s: float) -> None:
    quarantine_handler(run, "16384", "handler_failure")
    time = list(run.events).index("status") + 1 + delay_s
    run.events["exit"] = {"event": "handler_failure", "object": "16384", "time": time}


def find_exit_late(run: Run) -> None:
    """The poll that finds the exit ends long after the previous one has started."""
    exit_after_quarantine(run, 10)
    run.events["exit"]["alive_time"] = run.events["exit"]["time"] - 9


def send_marked_gold(run: Run, target: str) -> None:
    """Snapshot 7 has 777 of A's gold in a message to `target`."""
    run.insert_events("steal", {"event": "marked_requests", "sender": "A", "target": "C"})
    for records in run.exports.values():
        records[0]["gold"] += 777
        records[-1]["gold_minted"] += 777
    run.exports[7][0]["gold"] -= 777
    run.exports[7][3].update(to=target, gold=777)


def set_skills(run: Run, skills_by_snapshot: dict[int, tuple[int, int]]) -> None:
    """Gives A a number of skills, and a sum of experience that should be 5."""
    for snapshot_id, (count, experience) in skills_by_snapshot.items():
        skills = {"count": count, "expected_counts": [3], "total": 5, "sum": experience}
        run.exports[snapshot_id][0]["payload"] = {"size": 4, "skills": skills}


def restore_backup(run: Run, state: str, generation: int) -> None:
    command = {"event": "command_start", "arguments": ["backup", "restore"]}
    first_status = build_status(0, 0)
    first_status["output"]["state"] = state
    run.insert_events("settled", command, first_status, build_status(generation, 10))


FALSIFICATIONS: list[tuple[str, Callable[[Run], object]]] = [
    # Snapshots
    ("P2: snapshot 2 has 190 gold", lambda run: run.exports[2].pop(3)),
    ("P2: snapshot 2 has 1 items", lambda run: run.exports[2][0]["items"].clear()),
    ("P2: snapshot 2 repeats the items", lambda run: run.exports[2][3]["items"].append("a")),
    ("P2: snapshot 2 has 0 ledger", lambda run: run.exports[2].pop()),
    ("P3: snapshot 2 has 2 objects", lambda run: run.exports[2].pop(2)),
    ("P3: snapshot 2 repeats the objects", lambda run: run.exports[2][2].update(id="A")),
    ("P3: character A in snapshot 2 is missing", lambda run: run.exports[2][0].update(id="D")),
    ("a record of snapshot 2 has the wrong", lambda run: run.exports[2][0].update(gold=-1)),
    ("no snapshots with assets in flight", lambda run: run.exports.pop(2)),
    ("another payload size for ['A']", lambda run: run.exports[8][0].update(payload={"size": 3})),
    (
        "outdated components of ['A']",
        lambda run: set_skills(run, {2: (3, 4), 7: (3, 4), 8: (3, 4), 10: (3, 4)}),
    ),
    (
        "outdated components of ['A']",
        lambda run: set_skills(run, {2: (2, 5), 7: (2, 5), 8: (2, 5), 10: (2, 5)}),
    ),
    ("outdated components of ['A']", lambda run: set_skills(run, {2: (3, 5)})),
    ("P1: snapshot 7 differs", lambda run: run.insert_events("steal", OTHER_EXPORT)),
    ("shard 1 differs", lambda run: fail_verification(run, "shard 1 differs on a and b")),
    ("has 0 intact", lambda run: fail_verification(run, "shard 1 has 0 intact replicas; expected")),
    # Holdings: a lost action applied, a durable one undone, half of one, and a revoked one kept.
    ("A in snapshot 7 has 78 gold", lambda run: run.move_gold(7, 10)),
    ("A in snapshot 8 has 88 gold", lambda run: run.move_gold(8, -7)),
    ("A in snapshot 2 has 95 gold", lambda run: run.move_gold(2, -5)),
    ("A in snapshot 10 has 81 gold", lambda run: run.move_gold(10, 7)),
    ("A in snapshot 7 has 88 gold", lambda run: send_marked_gold(run, "B")),
    ("A in snapshot 7 has 68 gold", include_later_action),
    ("A in snapshot 7 has these excess counts", move_item),
    # Sessions
    ("gives a wrong outcome", lambda run: run.edit_frame("restored B", restored=8)),
    ("gives a wrong outcome", lambda run: run.edit_frame("restored B", restored=3)),
    ("gives a wrong outcome", lambda run: miss_restores(run, [8], restored=7)),
    ("gives a wrong outcome", lambda run: miss_restores(run, [8, 10], restored=10)),
    ("gives a wrong outcome", redo_after_seen_undo),
    ("precedes `sync`", lambda run: run.remove_events("sync A")),
    ("names another actor", lambda run: run.edit_frame("sync A", actor="B")),
    ("a frame has the wrong shape", lambda run: run.edit_frame("sync A", actor=7)),
    ("follows a newer generation", lambda run: run.edit_frame("restored A", generation=1)),
    ("counts an action that was not sent", lambda run: run.edit_frame("rollback A", next_seq=5)),
    ("P5: durable action 2 of A", lambda run: run.edit_frame("rollback A", next_seq=2)),
    ("lost without a rollback", lambda run: run.edit_frame("rollback A", generation=1)),
    ("for a lost or unsent", lambda run: run.insert_events("steal", receive_result(1, 3, 8, {}))),
    (
        "contradicts durable",
        lambda run: run.insert_events("steal", receive_result(1, 1, 8, {"amount": 10})),
    ),
    ("is not a result of", lambda run: run.edit_frame("pay result", value={"offer": "o"})),
    ("has no preceding result", lambda run: run.remove_events("pay result")),
    ("has no preceding result", lambda run: run.insert_events("steal", receive_durable(1, 1, 3))),
    ("has another epoch", lambda run: run.edit_frame("pay durable", snapshot=2)),
    ("has another epoch", lambda run: run.edit_frame("pay durable", snapshot=4)),
    ("precedes epoch 3, seen before it", lambda run: run.edit_frame("offer result", epoch=2)),
    ("has no outcome", lambda run: run.remove_events("steal durable", "restored B")),
    (
        "ends a valid connection",
        lambda run: run.insert_events(
            "lost", receive_frame(1, "error", code="replaced", message="")
        ),
    ),
    ("is not of generation 1", lambda run: run.edit_frame("view", generation=2)),
    ("or has a repeat", lambda run: run.edit_frame("view", objects=[{"id": "A"}] * 2)),
    ("lacks the actor", lambda run: run.edit_frame("view", objects=[{"id": "B"}])),
    ("precedes epoch 4", lambda run: act_after_another_client(run, "first", "pay")),
    ("precedes epoch 4", lambda run: act_after_another_client(run, "second", "accept")),
    # Outbox
    ("events [2] were never delivered", lambda run: publish_events(run, EVENTS[:1])),
    ("delivers out of order", lambda run: publish_events(run, EVENTS[::-1])),
    ("reuses the id", lambda run: publish_events(run, EVENTS, [EVENTS[1] | {"id": "e"}])),
    ("has a second id", lambda run: publish_events(run, EVENTS, [EVENTS[1] | {"id": "g"}])),
    ("no durable action", lambda run: publish_events(run, [EVENTS[0] | {"value": {"number": 3}}])),
    ("what it acknowledges", lambda run: publish_events(run, EVENTS, acknowledged="e")),
    # Results
    ("is partial", lambda run: run.edit_frame("pay result", value={"amount": 9})),
    ("is out of range", lambda run: run.edit_frame("steal result", value={"amount": 8})),
    ("matches no durable offer", lambda run: run.edit_frame("offer", action=OFFER | {"to": "C"})),
    ("closes its offer a second time", accept_twice),
    ("both created ('offer', 'o')", reuse_offer_id),
    ("failed with not_found", lambda run: fail_payment(run, "not_found")),
    ("failed with internal", lambda run: fail_payment(run, "internal")),
    # Status and faults
    ("had 3 rollbacks for 2 causes", kill_machine_with_two_rollbacks),
    ("had 4 rollbacks for 3 causes", lambda run: recover_managers(run, generation=20)),
    (
        "snapshot 7, after 8 was saved",
        lambda run: run.insert_events("restore start", build_status(2, 7)),
    ),
    ("snapshot 3, after 4 was saved", lambda run: block_cluster(run, "no replica of shards")),
    ("explains the warning", lambda run: add_warning(run, "store-0 has found 1 corrupt blocks")),
    ("explains the warning", lambda run: add_warning(run, "rolled back after an inconsistency")),
    ("explains the warning", lambda run: quarantine_handler(run, "163840")),
    ("explains the warning", lambda run: quarantine_handler(run, "16384", "fatal_request")),
    ("explains the warning", lambda run: quarantine_handler(run, "16384", "handler_failure")),
    ("explains the warning", lambda run: exit_after_quarantine(run, 3)),
    ("explains the warning", lambda run: exit_after_quarantine(run, 2.25)),
    ("explains the warning", lambda run: warn_after_failed_reads(run, "store-0", 3)),
    ("explains the warning", lambda run: warn_after_failed_reads(run, "store-1", 2)),
    ("explains the warning", lambda run: warn_after_corruption(run, "store-10")),
    ("had a tick gap of 801", lambda run: report_gaps_after_pause(run, 801)),
    ("fewer than two failures", lambda run: start_probation(run, "server-1", "server-2")),
    ("has generation 0, after 3", lambda run: restore_backup(run, "running", 2000)),
    ("had 5 rollbacks for 2 causes", lambda run: restore_backup(run, "starting", 6)),
    ("had 2 rollbacks for 1 causes", lambda run: run.events["kill"].update(nodes=[])),
    ("had 2 rollbacks for 1 causes", lambda run: run.events["kill"].update(kind="short_pause")),
    ("closed without an error", lambda run: run.insert_events("steal", receive_frame(1, "closed"))),
    ("`down_up` lost the accepted", lambda run: run.events["fault"].update(name="down_up")),
    ("snapshot 3, after 4 was saved", lambda run: run.events.update(status=build_status(1, 3))),
    ("generation 1, after 2", lambda run: run.insert_events("steal", build_status(1, 4))),
    ("`status` has the wrong", lambda run: run.events["status"]["output"].update(state="blocked")),
    (
        "P4: server-0 had a tick gap of 101",
        lambda run: run.events["status"]["output"]["nodes"][0].update(max_tick_gap_ms=101),
    ),
    ("exited with -6", lambda run: run.events["status"].update(exit_status=-6, stderr="abort")),
    ("P1: s: observed 2", lambda run: run.events["observation"].update(observed=2)),
]


VARIATIONS: list[Callable[[Run], object]] = [
    lambda _: None,
    lambda run: fail_payment(run, "overloaded"),
    lambda run: fail_verification(run, "store-0 has no intact replica of 3 shards"),
    lambda run: fail_verification(run, "shard 1 has 1 intact replicas; expected 2"),
    lambda run: block_cluster(run, "the catalog ends at 3"),
    lambda run: recover_managers(run, generation=19),
    lambda run: publish_events(run, EVENTS[:1], EVENTS),
    lambda run: quarantine_handler(run, "16384"),
    lambda run: exit_after_quarantine(run, 2),
    find_exit_late,
    lambda run: warn_after_failed_reads(run, "store-0", 2),
    lambda run: warn_after_corruption(run, "store-1"),
    lambda run: report_gaps_after_pause(run, 800),
    lambda run: send_marked_gold(run, "C"),
    lambda run: start_probation(run, "server-1", "server-1"),
]


@pytest.mark.parametrize("vary", VARIATIONS)
def test_a_correct_history_has_no_violation(vary: Callable[[Run], object], tmp_path: Path) -> None:
    run = build_run()
    vary(run)
    assert run.list_violations(tmp_path) == []


@pytest.mark.parametrize(("snapshot_ids", "restored"), [([8], 8), ([10], 7), ([8, 10], 7)])
def test_a_restore_can_be_undone_and_redone(
    snapshot_ids: list[int], restored: int, tmp_path: Path
) -> None:
    run = build_run()
    miss_restores(run, snapshot_ids, restored)
    assert run.list_violations(tmp_path) == []


def test_a_snapshot_has_nothing_of_an_action_that_started_later(tmp_path: Path) -> None:
    run = build_run()
    run.edit_frame("pay result", start_epoch=3)
    assert any("character A in snapshot 2" in it for it in run.list_violations(tmp_path))


def test_an_action_starts_in_no_epoch_before_one_that_was_seen(tmp_path: Path) -> None:
    run = build_run()
    run.edit_frame("steal result", start_epoch=2)
    assert any("precedes epoch 4" in it for it in run.list_violations(tmp_path))


@pytest.mark.parametrize(
    ("upgrade_label", "fields", "is_allowed"),
    [
        ("offer", {}, True),
        ("offer", {"start_epoch": 0}, True),
        ("offer", {"start_epoch": 3}, False),
        ("pay", {}, False),
    ],
)
def test_only_an_action_of_an_earlier_release_may_lack_its_start_epoch(
    upgrade_label: str, fields: Json, is_allowed: bool, tmp_path: Path
) -> None:
    run = build_run()
    del run.events["pay result"]["frame"]["start_epoch"]
    run.edit_frame("pay result", **fields)
    run.insert_events(upgrade_label, {"event": "upgrade"})
    assert (run.list_violations(tmp_path) == []) == is_allowed


def test_an_action_of_an_earlier_release_is_in_no_epoch_before_one_that_was_seen(
    tmp_path: Path,
) -> None:
    run = build_run()
    run.move_gold(2, 7)
    run.insert_events("restore start", {"event": "upgrade"})
    assert any("in snapshot 2" in it for it in run.list_violations(tmp_path))


def test_an_unfinished_payment_may_already_be_credited(tmp_path: Path) -> None:
    run = build_run()
    run.exports[2] = build_export((90, 110), (["a"], ["b"]))
    expected = ["coverage: the history has no snapshots with assets in flight"]
    assert run.list_violations(tmp_path) == expected


@pytest.mark.parametrize(
    ("code", "gold", "is_allowed"),
    [("not_found", 10, True), ("not_found", 9, False), ("insufficient_funds", 10, False)],
)
def test_a_refused_purchase_may_have_its_price_in_flight(
    code: str, gold: int, is_allowed: bool, tmp_path: Path
) -> None:
    run = build_run()
    error = {"code": code, "message": ""}
    run.insert_events(
        "restore start",
        send_action(2, 2, 3, {"kind": "buy", "shop": "S"}),
        receive_frame(2, "result", seq=3, start_epoch=8, epoch=9, ok=False, error=error),
        receive_durable(2, 3, 9),
    )
    run.exports[8][1]["gold"] -= gold
    run.exports[8][3]["gold"] += gold
    assert (run.list_violations(tmp_path) == []) == is_allowed


@pytest.mark.parametrize(("expected", "falsify"), FALSIFICATIONS)
def test_a_falsified_history_is_caught(
    expected: str, falsify: Callable[[Run], object], tmp_path: Path
) -> None:
    run = build_run()
    falsify(run)
    violations = run.list_violations(tmp_path)
    assert any(expected in violation for violation in violations), violations
