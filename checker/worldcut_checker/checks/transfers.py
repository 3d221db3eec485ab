"""Compares the output of `transfers follow` with the clients' actions and with the exports."""

import bisect
import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import pairwise
from pathlib import Path

from ..history import (
    Json,
    get_export_path,
    get_reread_transfers_path,
    get_transfers_path,
    read_json_lines,
)
from .branches import BranchTree
from .economy import Change, get_value, list_changes
from .report import Report
from .sessions import Action, get_start_epoch

PROMISE = "transfers"
SIGNS = {"receive": 1, "mint": 1, "send": -1, "destroy": -1}
# It fills the file system of every store, so that the log expires. One full disk leaves two copies.
FULL_DISKS_FAULT = "fill_all_stores"
# The net amount of gold or of one item, by owner and then by `gold` or the item's id.
Totals = dict[tuple[str, str], int]


def sum_changes(changes: Iterable[Change], owners: set[str]) -> Totals:
    totals: Counter[tuple[str, str]] = Counter()
    for change in (change for change in changes if change.owner in owners):
        totals[change.owner, "gold"] += change.sign * change.gold
        totals.update({(change.owner, item): change.sign for item in change.items})
    return {key: amount for key, amount in totals.items() if amount}


def convert_record(record: Json) -> Change:
    sign = SIGNS[record["kind"]]
    return Change(record["object"], sign, sign * record["gold"], record["items"])


class TransferLog:
    """The distinct records, by epoch, and the gaps."""

    def __init__(self, lines: list[Json], tree: BranchTree, report: Report) -> None:
        distinct: dict[tuple[str, str], Json] = {}
        for line in (line for line in lines if line["type"] == "transfer"):
            line.pop("revoked", None)
            first = distinct.setdefault((line["history"], line["id"]), line)
            report.require(first == line, PROMISE, f"{first} was repeated as {line}")
        self.records = sorted(distinct.values(), key=lambda record: record["epoch"])
        self.gaps = [line for line in lines if line["type"] == "gap"]
        self._epochs = [record["epoch"] for record in self.records]
        self._tree = tree

    def add_lost_tail(self, restored_id: int, first_id: int) -> None:
        """Adds a gap for what the consumer had not read when the cluster was lost.

        No line reports it, since a backup has no record of the epochs after `restored_id`.
        """
        last_read = max((epoch for epoch in self._epochs if epoch < first_id), default=0)
        first_epoch = max(last_read, restored_id + 1)
        self.gaps.append({"first_epoch": first_epoch, "last_epoch": first_id - 1})

    def has_gap(self, first_epoch: int, last_epoch: int) -> bool:
        return any(
            gap["first_epoch"] <= last_epoch and first_epoch <= gap["last_epoch"]
            for gap in self.gaps
        )

    def is_between(self, record: Json, first_epoch: int, last_epoch: int) -> bool:
        """Returns whether snapshot `last_epoch` has the record's effect, from `first_epoch` on."""
        branch = self._tree.find_by_snapshot(last_epoch)
        is_in_range = first_epoch <= record["epoch"] <= last_epoch
        return is_in_range and self._tree.contains_epoch(branch, record["epoch"])

    def list_records(self, first_epoch: int, last_epoch: int) -> list[Json]:
        start = bisect.bisect_left(self._epochs, first_epoch)
        records = self.records[start : bisect.bisect_right(self._epochs, last_epoch)]
        return [record for record in records if self.is_between(record, first_epoch, last_epoch)]


def check_transfers(
    directory: Path, events: list[Json], actions: list[Action], tree: BranchTree, report: Report
) -> None:
    if not any(event["event"] == "transfers" for event in events):
        return
    lines = read_json_lines(get_transfers_path(directory))
    log = TransferLog(lines, tree, report)
    report.counts["transfer records"] += len(log.records)
    reread = TransferLog(read_json_lines(get_reread_transfers_path(directory)), tree, report)
    first_record_epoch = log.records[0]["epoch"] if log.records else math.inf
    check_gaps(log.gaps + reread.gaps, events, report, first_record_epoch)
    for event in (event for event in events if event.get("is_backup")):
        log.add_lost_tail(event["snapshot"], event["first_id"])
        reread.add_lost_tail(event["snapshot"], event["first_id"])
    check_retention(log, reread, report)
    check_revocations(log, [line for line in lines if line["type"] == "restore"], tree, report)

    baseline_id = tree.branches[0].origin_id
    exported = {event["snapshot"] for event in events if event["event"] == "export"}
    holdings = {id_: read_holdings(directory, id_) for id_ in exported if id_ >= baseline_id}
    characters = {change.owner for change in holdings[baseline_id]}
    check_differences(log, holdings, characters, tree, report)
    check_actions(log, actions, characters, tree, report)


def check_gaps(
    gaps: list[Json], events: list[Json], report: Report, first_record_epoch: float = math.inf
) -> None:
    """Each gap needs a cause, and may not reach beyond the end of the fault that had that cause.

    After an upgrade or a backup's restore, it also may not reach the epoch of any later action.
    """
    # The last epoch that may be in a gap, by the gap's `expired`.
    limits: dict[bool, float] = {False: 0, True: 0}
    durable_epoch = 0
    # The connection and `seq` of each action since the last upgrade or restore of a backup.
    later_actions: set[tuple[int, int]] = set()
    for event in events:
        frame = event.get("frame") if event["event"] in ("send", "receive") else None
        frame_type = frame.get("type") if isinstance(frame, dict) else None
        if frame_type == "action" and limits[False] == math.inf:
            later_actions.add((event["connection"], event["frame"]["seq"]))
        elif frame_type == "durable" and event["event"] == "receive":
            epoch, seqs = event["frame"]["snapshot"], event["frame"].get("seqs", [])
            durable_epoch = max(durable_epoch, epoch)
            if any((event["connection"], seq) in later_actions for seq in seqs):
                limits[False] = epoch - 1
                later_actions.clear()
        elif event.get("name") == FULL_DISKS_FAULT:
            limits[True] = math.inf
        # A backup omits the log, and an earlier release has none unless it has written a record.
        elif event.get("is_backup") or (
            event["event"] == "upgrade" and first_record_epoch > durable_epoch
        ):
            limits[False] = math.inf
        elif event.get("name") == "external":
            return
        elif event["event"] == "fault_end":
            limits = {key: durable_epoch if it == math.inf else it for key, it in limits.items()}
            later_actions.clear()
    for gap in gaps:
        has_cause = gap["last_epoch"] <= limits[gap["expired"]]
        report.require(has_cause, PROMISE, f"the log has the gap {gap}")


def check_retention(log: TransferLog, reread: TransferLog, report: Report) -> None:
    """Outside its gaps, the second read of the log must have every record of the first."""
    kept = {(record["history"], record["id"]): record for record in reread.records}
    for record in log.records:
        is_kept = kept.get((record["history"], record["id"])) == record
        is_in_gap = not is_kept and reread.has_gap(record["epoch"], record["epoch"])
        if not report.require(is_kept or is_in_gap, PROMISE, f"the log no longer has {record}"):
            return


def read_holdings(directory: Path, snapshot_id: int) -> list[Change]:
    """The background simulation excludes the gold that it sends among the other objects."""
    records = read_json_lines(get_export_path(directory, snapshot_id))
    characters = (record for record in records if record.get("kind") == "character")
    return [Change(record["id"], 1, record["gold"], record["items"]) for record in characters]


def check_revocations(
    log: TransferLog, restores: list[Json], tree: BranchTree, report: Report
) -> None:
    revocations = restores[-1]["revocations"] if restores else []
    last_epochs = {revocation["history"]: revocation["after_epoch"] for revocation in revocations}
    for record in (record for record in log.records if record["epoch"] > tree.branches[0].first_id):
        is_revoked = record["epoch"] > last_epochs.get(record["history"], record["epoch"])
        is_kept = tree.contains_epoch(len(tree.branches) - 1, record["epoch"])
        report.counts["revoked transfer records"] += is_revoked
        description = f"{record} is {'' if is_revoked else 'not '}revoked by {revocations}"
        if not report.require(is_revoked != is_kept, PROMISE, description):
            return


def check_differences(
    log: TransferLog,
    holdings: dict[int, list[Change]],
    characters: set[str],
    tree: BranchTree,
    report: Report,
) -> None:
    for previous_id, snapshot_id in pairwise(sorted(holdings)):
        index = tree.find_by_snapshot(snapshot_id)
        if tree.find_by_snapshot(previous_id) != index:
            previous_id = tree.branches[index].origin_id
        if previous_id not in holdings or log.has_gap(previous_id + 1, snapshot_id):
            continue
        changes = map(convert_record, log.list_records(previous_id + 1, snapshot_id))
        actual = sum_changes([*holdings[previous_id], *changes], characters)
        difference = actual.items() ^ sum_changes(holdings[snapshot_id], characters).items()
        subject = f"the records from snapshot {previous_id} to {snapshot_id}"
        report.require(not difference, PROMISE, f"{subject} do not explain {sorted(difference)}")
        report.counts["snapshots compared with transfers"] += 1


def check_actions(
    log: TransferLog, actions: list[Action], characters: set[str], tree: BranchTree, report: Report
) -> None:
    """A durable action's records are its effect, and a lost action has none."""
    by_action: dict[tuple[str, int], list[Json]] = defaultdict(list)
    for record in (record for record in log.records if record["cause"]["kind"] == "action"):
        by_action[record["cause"]["actor"], record["cause"]["seq"]].append(record)
    explained_ids: set[str] = set()
    for action in actions:
        records = by_action.get((action.actor, action.seq), [])
        if action.outcome == "durable" and action.result:
            epochs = (get_start_epoch(action, action.result), action.result["epoch"])
            records = [record for record in records if log.is_between(record, *epochs)]
            if not log.has_gap(*epochs) and not action.is_of_earlier_release:
                check_effect(action, records, characters, report)
        if action.outcome != "lost":
            explained_ids.update(record["id"] for record in records)
    lost_keys = {(action.actor, action.seq) for action in actions if action.outcome == "lost"}
    for record in (record for key in lost_keys for record in by_action.get(key, [])):
        is_kept = tree.contains_epoch(len(tree.branches) - 1, record["epoch"])
        is_explained = record["id"] in explained_ids or not is_kept
        report.require(is_explained, PROMISE, f"{record} is the effect of a lost action")


def check_effect(action: Action, records: list[Json], characters: set[str], report: Report) -> None:
    value = get_value(action)
    changes = [] if value is None else list_changes(action.actor, action.request, value)
    actual = sum_changes(map(convert_record, records), characters)
    is_same = actual == sum_changes(changes, characters)
    report.require(is_same, PROMISE, f"{action} with the value {value} has the records {records}")
    report.counts["actions compared with transfers"] += bool(changes)
