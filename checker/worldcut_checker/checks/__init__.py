"""The offline check. It needs only the files of a history, and no cluster."""

import bisect
from collections import defaultdict
from pathlib import Path

from ..history import Json, get_export_path, read_json_lines
from . import timeline
from .branches import BranchTree, build_branch_tree
from .economy import HoldingsModel, check_failures, check_results
from .outbox import check_outbox
from .report import Report
from .sessions import Action, replay_sessions
from .snapshots import audit_snapshot, check_components, check_digests, check_payload_sizes
from .transfers import check_transfers

# As in `checker/game`. No player transfers this much.
MARKER_GOLD = 777
# A history under load that has none of one of these proves too little.
REQUIRED_COUNTS = [
    "successful pay",
    "successful steal",
    "successful trade_accept",
    "snapshots with assets in flight",
    "snapshots with migrating objects",
]


def check_history(directory: Path, max_tick_gap_ms: float) -> tuple[Report, list[Json]]:
    """Returns the verdict, and what each fault cost."""
    events = read_json_lines(directory / "history.jsonl")
    report = Report()
    check_observations(events, report)
    timeline.check_commands(events, report)
    tree = build_branch_tree(events)
    actions = replay_sessions(events, tree, report)
    check_results(actions, report)
    check_outbox(actions, tree, report)
    check_exports(directory, events, actions, tree, report)
    check_digests(events, report)
    check_transfers(directory, events, actions, tree, report)
    costs = []
    if any(event["event"] == "baseline" for event in events):
        timeline.check_statuses(events, report)
        timeline.check_warnings(events, report)
        timeline.check_probations(events, report)
        timeline.check_tick_gaps(events, max_tick_gap_ms, report)
        costs = check_faults(events, actions, report)
        for name in REQUIRED_COUNTS:
            report.require(report.counts[name], "coverage", f"the history has no {name}")
    return report, costs


def check_observations(events: list[Json], report: Report) -> None:
    for event in events:
        if event["event"] == "observation":
            report.counts["observations"] += 1
            description = "{subject}: observed {observed!r}, allowed {allowed}".format(**event)
            report.require(event["observed"] in event["allowed"], event["promise"], description)


def check_exports(
    directory: Path, events: list[Json], actions: list[Action], tree: BranchTree, report: Report
) -> None:
    marked_requests = [event for event in events if event["event"] == "marked_requests"]
    senders = {e[end]: e["sender"] for e in marked_requests for end in ("sender", "target")}
    models: dict[int, HoldingsModel] = {}
    payload_sizes: dict[str, int] = {}
    row_counts: dict[str, int] = {}
    for snapshot_id in sorted({e["snapshot"] for e in events if e["event"] == "export"}):
        records = read_json_lines(get_export_path(directory, snapshot_id))
        characters = audit_snapshot(snapshot_id, records, report)
        return_marked_gold(records, senders, characters)
        for index, branch in enumerate(tree.branches):
            if branch.origin_id == snapshot_id:
                descendants = [action for action in actions if action.branch == index]
                check_failures(descendants, set(characters), report)
                models[index] = HoldingsModel(characters, descendants)
        if (index := tree.find_by_snapshot(snapshot_id)) >= 0:
            check_payload_sizes(snapshot_id, records, payload_sizes, report)
            check_components(snapshot_id, records, row_counts, report)
            models[index].check_snapshot(snapshot_id, characters, report)


def return_marked_gold(
    records: list[Json], senders: dict[str, str], characters: dict[str, Json]
) -> None:
    """Counts the gold in a request of `faults.handlers`, or in its reply, as still the sender's."""
    for record in records:
        if record.get("to") in senders and record["gold"] == MARKER_GOLD:
            characters[senders[record["to"]]]["gold"] += MARKER_GOLD


def check_faults(events: list[Json], actions: list[Action], report: Report) -> list[Json]:
    periods = timeline.split_periods(events)
    start_times = [period.start_time for period in periods]
    settled: dict[int, list[Action]] = defaultdict(list)
    for action in actions:
        settled[bisect.bisect_right(start_times, action.outcome_time) - 1].append(action)
    costs = []
    for index, period in enumerate(periods):
        timeline.check_period(period, settled[index], report)
        if period.name != "no fault":
            report.counts["faults"] += 1
            waits_s = [action.outcome_time - action.send_time for action in settled[index]]
            cost = {
                "fault": period.name,
                "rollbacks": period.rollback_count,
                "lost_actions": sum(action.outcome == "lost" for action in settled[index]),
                "longest_wait_s": round(max(waits_s, default=0), 2),
            }
            costs.append(cost)
    return costs
