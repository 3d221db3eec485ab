"""Falsifies the transfer log of a correct history in one way at a time."""

import json
from collections.abc import Callable
from pathlib import Path

import pytest
from test_checks import build_run, receive_durable, send_action

from worldcut_checker.checks.report import Report
from worldcut_checker.checks.transfers import check_gaps
from worldcut_checker.history import Json, get_reread_transfers_path, get_transfers_path

GAP = {"type": "gap", "first_epoch": 2, "last_epoch": 3, "expired": False}


def build_record(epoch: int, owner: str, gold: int, action: tuple[str, int], *items: str) -> Json:
    record = {"type": "transfer", "history": "h", "id": f"{epoch}-{owner}-{gold}", "epoch": epoch}
    record |= {"object": owner, "kind": "receive" if gold > 0 else "send", "gold": gold}
    cause = {"kind": "action", "actor": action[0], "seq": action[1]}
    return record | {"items": list(items), "cause": cause}


def build_lines() -> list[Json]:
    return [
        build_record(2, "A", -10, ("A", 1)),
        build_record(3, "B", 10, ("A", 1)),
        build_record(4, "B", -1, ("B", 1)),
        build_record(4, "A", 1, ("B", 1)),
        build_record(4, "A", -3, ("B", 1), "a"),
        build_record(4, "B", 3, ("B", 1), "a"),
        build_record(8, "A", -7, ("B", 2)),
        build_record(8, "B", 7, ("B", 2)),
        {"type": "restore", "revocations": [{"history": "h", "after_epoch": 7}]},
    ]


def list_violations(
    lines: list[Json], directory: Path, reread_lines: list[Json] | None = None
) -> list[str]:
    run = build_run()
    run.events["transfers"] = {"event": "transfers"}
    for path, contents in (
        (get_transfers_path(directory), lines),
        (get_reread_transfers_path(directory), reread_lines or lines),
    ):
        path.write_text("".join(json.dumps(line) + "\n" for line in contents))
    return run.list_violations(directory)


def test_a_correct_log_passes_although_a_crash_repeats_lines(tmp_path: Path) -> None:
    assert list_violations(build_lines()[:3] + build_lines(), tmp_path) == []


@pytest.mark.parametrize(
    ("expected", "falsify"),
    [
        ("do not explain", lambda lines: lines.pop(1)),
        ("has the records", lambda lines: lines[1]["cause"].update(seq=9)),
        ("was repeated as", lambda lines: lines.append(lines[0] | {"gold": -9})),
        ("has the gap", lambda lines: lines.append(GAP)),
        ("has the gap", lambda lines: lines.append(GAP | {"expired": True})),
        ("is not revoked", lambda lines: lines.pop()),
        ("is revoked", lambda lines: lines[-1]["revocations"][0].update(after_epoch=3)),
        ("of a lost action", lambda lines: lines.append(build_record(5, "C", 1, ("A", 3)))),
    ],
)
def test_a_falsified_log_is_caught(
    expected: str, falsify: Callable[[list[Json]], object], tmp_path: Path
) -> None:
    lines = build_lines()
    falsify(lines)
    violations = list_violations(lines, tmp_path)
    assert any(expected in violation for violation in violations), violations


@pytest.mark.parametrize(("expected", "added"), [("no longer has", []), ("has the gap", [GAP])])
def test_the_loss_of_a_record_after_its_first_read_is_caught(
    expected: str, added: list[Json], tmp_path: Path
) -> None:
    violations = list_violations(build_lines(), tmp_path, build_lines()[1:] + added)
    assert any(expected in violation for violation in violations), violations


@pytest.mark.parametrize(
    ("cause", "is_expired"),
    [
        ({"event": "fault_start", "name": "fill_all_stores"}, True),
        ({"event": "upgrade"}, False),
        ({"event": "restore", "is_backup": True}, False),
    ],
)
def test_a_cause_excuses_only_its_own_kind_of_gap_and_no_later_epoch(
    cause: Json, is_expired: bool
) -> None:
    first, second = ({"type": "durable", "snapshot": epoch} for epoch in (3, 9))
    end = {"event": "fault_end"}
    events = [cause, {"event": "receive", "frame": first}, end]
    events += [{"event": "receive", "frame": second}, end]
    gap = GAP | {"expired": is_expired}
    report = Report()
    check_gaps([gap], events, report)
    assert not report.violations
    check_gaps([gap | {"last_epoch": 4}, gap | {"expired": not is_expired}], events, report)
    assert len(report.violations) == 2


def test_one_full_disk_excuses_no_gap() -> None:
    start, end = {"event": "fault_start", "name": "fill_host"}, {"event": "fault_end"}
    report = Report()
    check_gaps([GAP | {"expired": True}], [start, receive_durable(1, 1, 9), end], report)
    assert report.violations


@pytest.mark.parametrize(("first_record_epoch", "is_excused"), [(3, False), (4, True)])
def test_an_upgrade_excuses_no_gap_if_the_earlier_release_had_a_log(
    first_record_epoch: int, is_excused: bool
) -> None:
    events = [receive_durable(1, 1, 3), {"event": "upgrade"}, {"event": "fault_end"}]
    report = Report()
    check_gaps([GAP], events, report, first_record_epoch)
    assert bool(report.violations) != is_excused


@pytest.mark.parametrize("cause", [{"event": "upgrade"}, {"event": "restore", "is_backup": True}])
@pytest.mark.parametrize(("last_epoch", "is_excused"), [(5, True), (6, False)])
def test_a_gap_ends_before_the_first_action_after_its_cause(
    cause: Json, last_epoch: int, is_excused: bool
) -> None:
    events = [send_action(1, 1, 1, {}), cause, send_action(1, 2, 2, {}), send_action(1, 2, 3, {})]
    events += [receive_durable(1, seq, epoch) for seq, epoch in [(1, 3), (2, 6), (3, 9)]]
    report = Report()
    check_gaps([GAP | {"last_epoch": last_epoch}], [*events, {"event": "fault_end"}], report)
    assert bool(report.violations) != is_excused
