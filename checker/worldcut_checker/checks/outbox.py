"""Checks the events that `read_events` returned against the `publish` actions."""

from collections import defaultdict

from ..history import Json
from .branches import BranchTree
from .report import Report
from .sessions import Action


def check_outbox(actions: list[Action], tree: BranchTree, report: Report) -> None:
    """Every result counts, because a service may act on a provisional one."""
    durable_epochs = {
        action.request["number"]: action.result["epoch"]
        for action in actions
        if action.request["kind"] == "publish" and action.outcome == "durable"
        if action.result and action.result["ok"]
    }
    # Each shard's events by id, in the order of their first delivery.
    delivered: dict[int, dict[str, Json]] = defaultdict(dict)
    for action in (action for action in actions if action.request["kind"] == "read_events"):
        for result in (result for result in action.results if result["ok"]):
            for event in result["value"]["events"]:
                first = delivered[action.request["shard"]].setdefault(event["id"], event)
                report.require(event == first, "outbox", f"{event} reuses the id of {first}")
                is_new = event["id"] != action.request["acknowledged"]
                report.require(is_new, "outbox", f"{action} returns what it acknowledges")

    missing_numbers = set(durable_epochs)
    for shard, events in delivered.items():
        epochs = [event["epoch"] for event in events.values()]
        # Undoing a restore returns to the undelivered events of an earlier branch.
        epochs.sort(key=tree.find_by_snapshot)
        report.require(epochs == sorted(epochs), "outbox", f"shard {shard} delivers out of order")
        report.counts["outbox events"] += len(events)
        for event in events.values():
            number = event["value"]["number"]
            is_durable = durable_epochs.get(number) == event["epoch"]
            if report.require(is_durable, "outbox", f"{event} matches no durable action"):
                report.require(number in missing_numbers, "outbox", f"{event} has a second id")
                missing_numbers.discard(number)
    description = f"the durable events {sorted(missing_numbers)[:5]} were never delivered"
    report.require(not missing_numbers, "outbox", description)
