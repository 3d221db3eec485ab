"""The exact audit of one exported snapshot."""

from collections import Counter

from ..history import Json
from .report import Report
from .shapes import RECORDS, check_shape


def audit_snapshot(snapshot_id: int, records: list[Json], report: Report) -> dict[str, Json]:
    """Checks P2 and P3 against the ledger, and returns the characters by id."""
    subject = f"snapshot {snapshot_id}"
    by_type: dict[str, list[Json]] = {name: [] for name in RECORDS}
    for record in records:
        shape = RECORDS.get(record.get("type", ""), {"type": set(RECORDS)})
        if check_shape(record, shape, f"a record of {subject}", report):
            by_type[record["type"]].append(record)
    objects, messages, ledgers = by_type["object"], by_type["message"], by_type["ledger"]
    holders = objects + messages
    object_ids = Counter(record["id"] for record in objects)
    item_ids = Counter(item for record in holders for item in record["items"])
    for promise, noun, ids in [("P3", "objects", object_ids), ("P2", "items", item_ids)]:
        repeated = [id_ for id_, count in ids.items() if count > 1]
        report.require(not repeated, promise, f"{subject} repeats the {noun} {repeated[:5]}")

    if report.require(len(ledgers) == 1, "P2", f"{subject} has {len(ledgers)} ledger records"):
        totals = [
            ("P2", "gold", "minted", sum(record["gold"] for record in holders)),
            ("P2", "items", "minted", item_ids.total()),
            ("P3", "objects", "created", len(objects)),
        ]
        for promise, noun, verb, total in totals:
            expected = ledgers[0][f"{noun}_{verb}"] - ledgers[0][f"{noun}_destroyed"]
            description = f"{subject} has {total} {noun}, and its ledger has {expected}"
            report.require(total == expected, promise, description)

    report.counts["snapshots"] += 1
    report.counts["snapshots with assets in flight"] += any(
        message["gold"] or message["items"] for message in messages
    )
    report.counts["snapshots with migrating objects"] += any(o["migrating"] for o in objects)
    return {record["id"]: record for record in objects if record["kind"] == "character"}


def check_payload_sizes(
    snapshot_id: int, records: list[Json], sizes: dict[str, int], report: Report
) -> None:
    """The load overwrites payloads in place. `sizes` holds each object's first size."""
    changed_ids = [
        record["id"]
        for record in records
        if "payload" in record
        and sizes.setdefault(record["id"], record["payload"]["size"]) != record["payload"]["size"]
    ]
    description = f"snapshot {snapshot_id} has another payload size for {changed_ids[:5]}"
    report.require(not changed_ids, "P3", description)


def check_components(
    snapshot_id: int, records: list[Json], row_counts: dict[str, int], report: Report
) -> None:
    """A character keeps its skills, which add up. `row_counts` holds each one's first number."""
    wrong_ids = []
    for record in (record for record in records if "payload" in record):
        skills = record["payload"].get("skills")
        row_count = skills["count"] if skills else 0
        report.counts["components"] += row_count
        is_consistent = not skills or (
            skills["expected_counts"] == [row_count] and skills["total"] == skills["sum"]
        )
        if not is_consistent or row_counts.setdefault(record["id"], row_count) != row_count:
            wrong_ids.append(record["id"])
    description = f"snapshot {snapshot_id} has lost or outdated components of {wrong_ids[:5]}"
    report.require(not wrong_ids, "P3", description)


def check_digests(events: list[Json], report: Report) -> None:
    """A snapshot never changes, whichever replica, compaction or binary it is read through."""
    digests: dict[int, str] = {}
    for event in events:
        if event["event"] == "export":
            snapshot_id = event["snapshot"]
            report.counts["repeated exports"] += snapshot_id in digests
            is_same = digests.setdefault(snapshot_id, event["digest"]) == event["digest"]
            report.require(is_same, "P1", f"snapshot {snapshot_id} differs at {event['time']} s")
