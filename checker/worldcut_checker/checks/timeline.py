"""Checks what `status` and the clients saw against the faults that were active at the time."""

import bisect
import math
import re
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field

from ..history import Json
from .report import Report
from .sessions import Action
from .shapes import ROLES, STATUS, check_shape

# Commands that start a generation, or in the case of `down` make the next `up` start one.
ROLLBACK_COMMANDS = [["down"], ["snapshot", "restore"], ["manager", "recover"]]
# Commands that stop gateways.
DISCONNECTING_COMMANDS = [["down"], ["machine"]]
# `manager recover` skips this many generations, which the lost managers may have used.
RECOVERY_SKIPPED_GENERATIONS = [15]
BACKUP_SKIPPED_GENERATIONS = range(1_000, 5_120)
# A store's count of failed reads reaches the leader within this time.
MAX_REPORT_DELAY_S = 1
# A server's longest tick gap does so within this time.
MAX_LOAD_DELAY_S = 3
# Starts the name of a fault that an earlier release handles. The first release may roll back once
# for each server of a killed machine.
EARLIER_RELEASE_PREFIX = "earlier_"
# The kinds of disruption that may cost one rollback if they include servers, however many.
ROLLBACK_DISRUPTIONS = {"kill", "pause", "partition"}
# Those that may close client connections if they include a gateway.
DISCONNECTING_DISRUPTIONS = {"kill", "pause", "reset"}
# Those that may stop a server's ticks.
STALLING_DISRUPTIONS = {"pause", "short_pause", "overload"}
# Such a warning needs a fault that explains it, and none explains an inconsistency.
SUSPECT_WARNING = re.compile("inconsistency|quarantined|corrupt blocks")
# A server waits up to 1.5 s for the confirmation of a quarantine, and then exits.
MAX_EXIT_DELAY_S = 2.0
# What `snapshot verify` may report during a repair. Anything else is wrong or lost data.
MISSING_REPLICA = re.compile("has no intact replica|has 1 intact replicas; expected")


@dataclass
class Period:
    """One fault with its repair, or the time between two faults."""

    name: str
    start_time: float
    max_rollback_count: float = 0
    rollback_count: int = 0
    can_disconnect: bool = False
    # The numbers of generations that one step may skip.
    skipped_generations: Sequence[int] = ()
    events: list[Json] = field(default_factory=list)


def is_command(event: Json, *prefixes: list[str]) -> bool:
    arguments = event.get("arguments", [])
    return any(arguments[: len(prefix)] == prefix for prefix in prefixes)


def get_status_output(event: Json) -> Json:
    """Returns the JSON that `status` printed, or an empty dictionary for any other event."""
    return (is_command(event, ["status"]) and event.get("output")) or {}


def split_periods(events: list[Json]) -> list[Period]:
    periods = [Period("no fault", 0)]
    generation = 0
    for event in events:
        if event["event"] in ("fault_start", "fault_end"):
            periods.append(Period(event.get("name", "no fault"), event["time"]))
        period = periods[-1]
        period.events.append(event)
        if period.name == "restore_at_start" and event["event"] == "fault_start":
            # One restore for all machines, beside the cold start.
            period.max_rollback_count += 1
        elif period.name == "external":
            period.max_rollback_count, period.can_disconnect = math.inf, True
        elif event["event"] == "disruption":
            kind, roles = event["kind"], [node["role"] for node in event["nodes"]]
            if kind in ROLLBACK_DISRUPTIONS:
                is_earlier = period.name.startswith(EARLIER_RELEASE_PREFIX)
                period.max_rollback_count += (
                    roles.count("server") if is_earlier else "server" in roles
                )
            period.can_disconnect |= kind in DISCONNECTING_DISRUPTIONS and "gateway" in roles
        elif event["event"] in ("handler_failure", "patch"):
            period.max_rollback_count += 1
        elif event["event"] == "command_start":
            period.max_rollback_count += is_command(event, *ROLLBACK_COMMANDS)
            period.can_disconnect |= is_command(event, *DISCONNECTING_COMMANDS)
            if is_command(event, ["manager", "recover"]):
                period.skipped_generations = RECOVERY_SKIPPED_GENERATIONS
            elif is_command(event, ["backup", "restore"]):
                period.skipped_generations = BACKUP_SKIPPED_GENERATIONS
        source = event["frame"] if event["event"] == "receive" else get_status_output(event)
        if source.get("generation", 0) > generation:
            step = source["generation"] - generation if generation else 0
            if skipped_count := max((n for n in period.skipped_generations if n < step), default=0):
                step, period.skipped_generations = step - skipped_count, ()
            period.rollback_count += step
            generation = source["generation"]
    return periods


def check_period(period: Period, actions: list[Action], report: Report) -> None:
    """`actions` are those that got their outcome during `period`."""
    subject = f"`{period.name}` at {period.start_time} s"
    report.counts["rollbacks"] += period.rollback_count
    report.require(
        period.rollback_count <= period.max_rollback_count,
        "P6",
        f"{subject} had {period.rollback_count} rollbacks for {period.max_rollback_count} causes",
    )
    for event in period.events:
        if event["event"] == "receive" and event["frame"]["type"] == "closed":
            description = f"connection {event['connection']} closed without an error in {subject}"
            report.require(period.can_disconnect, "P5", description)
    # The one generation of such a period is that of the activation.
    is_lossless_patch = period.name.startswith("patch") and period.max_rollback_count == 1
    if period.name.endswith("down_up") or is_lossless_patch:
        for action in actions:
            is_kept = action.outcome != "lost" or not action.results
            report.require(is_kept, "P5", f"`{period.name}` lost the accepted {action}")


def check_statuses(events: list[Json], report: Report) -> None:
    """`status` must report every generation and snapshot that anyone knew of before it ran."""
    times: list[float] = [0]
    known = [(0, 0)]
    restored_id = None
    is_importing = False
    for event in events:
        # A restore makes an older snapshot the newest, until it is republished within its fault.
        if is_command(event, ["snapshot", "restore"]):
            restored_id = int(event["arguments"][2])
        elif is_command(event, ["backup", "restore"]):
            is_importing = True
        elif "--restore" in (arguments := event.get("arguments", [])):
            restored_id = int(arguments[arguments.index("--restore") + 1])
        elif event["event"] == "fault_start":
            restored_id, is_importing = None, False
        generation, snapshot_id = 0, 0
        if event["event"] == "receive":
            generation = event["frame"].get("generation", 0)
            snapshot_id = event["frame"].get("snapshot", 0)
        elif (status := get_status_output(event)) and check_status_shape(status, report):
            generation, snapshot_id = status["generation"], status["newest_complete_snapshot"]
            earlier = known[bisect.bisect_left(times, event["start_time"]) - 1]
            subject = f"`status` at {event['time']} s"
            # A cluster from a backup has no snapshot until it has imported one.
            if has_current_catalog(status) and not (is_importing and status["state"] == "starting"):
                is_current = snapshot_id >= earlier[1] or snapshot_id == restored_id
                description = f"{subject} has snapshot {snapshot_id}, after {earlier[1]} was saved"
                report.require(is_current, "P1", description)
                description = f"{subject} has generation {generation}, after {earlier[0]}"
                report.require(generation >= earlier[0], "P6", description)
        newest = (max(known[-1][0], generation), max(known[-1][1], snapshot_id))
        if newest != known[-1]:
            times.append(event["time"])
            known.append(newest)


def has_current_catalog(status: Json) -> bool:
    """A blocked cluster may have no leader, or say that its catalog is old."""
    is_unknown = status["generation"] == status["newest_complete_snapshot"] == 0
    return status["state"] != "blocked" or not (is_unknown or "catalog" in status["reason"])


def check_warnings(events: list[Json], report: Report) -> None:
    """A quarantine follows the request for a fatal handler, and at most just precedes the exit."""
    exits = [event for event in events if event["event"] == "handler_failure"]
    first_exit_times: dict[str, float] = {
        it["object"]: it.get("alive_time") or it["time"] for it in reversed(exits)
    }
    # Each pattern of a warning, with the time from which it has a cause.
    causes: dict[str, float] = {}
    unexplained: set[str] = set()
    # A store counts its failed reads as corrupt blocks. The first status that starts after
    # the store's deadline has the final count.
    read_deadlines: dict[str, float] = {}
    read_warnings: set[str] = set()
    for event in events:
        if event["event"] == "damage" and event["kind"] == "corrupt":
            causes[f"^{event['name']} .*corrupt blocks"] = 0
        elif event["event"] == "damage" and event["kind"] == "fail_reads":
            read_deadlines[event["name"]] = math.inf
        elif event["event"] == "fault_end":
            deadline = event["time"] + MAX_REPORT_DELAY_S
            read_deadlines = {store: min(time, deadline) for store, time in read_deadlines.items()}
        elif event["event"] == "fatal_request":
            exit_time = first_exit_times.get(event["object"], math.inf)
            causes[rf"quarantined.*\b{event['object']}\b"] = exit_time - MAX_EXIT_DELAY_S
        status = get_status_output(event)
        for text in status.get("warnings", []):
            if "corrupt blocks" in text and text.split()[0] in read_deadlines:
                read_warnings.add(text)
            if text in read_warnings:
                continue
            patterns = (pattern for pattern, time in causes.items() if time <= event["time"])
            if SUSPECT_WARNING.search(text) and not any(re.search(p, text) for p in patterns):
                unexplained.add(text)
        if status.get("state") == "running":
            read_deadlines = {s: t for s, t in read_deadlines.items() if t > event["start_time"]}
    for text in sorted(unexplained):
        report.require(False, "P6", f"no fault explains the warning {text!r}")


def check_probations(events: list[Json], report: Report) -> None:
    """The nemesis ends every probation, so one for failures that did not occur must fail here."""
    failure_counts: Counter[str] = Counter()
    unexplained: set[str] = set()
    for period in split_periods(events):
        if period.name == "external":
            break
        # A poll may find a server's exit after the warning, so the whole fault counts.
        for event in period.events:
            if event["event"] == "handler_failure" or event.get("kind") in ROLLBACK_DISRUPTIONS:
                failure_counts.update(node.get("name") for node in event.get("nodes", []))
        statuses = map(get_status_output, period.events)
        for text in {text for status in statuses for text in status.get("warnings", [])}:
            if text.startswith("on probation for repeated failures"):
                names = re.findall(r"server-\d+", text)
                unexplained.update(name for name in names if failure_counts[name] < 2)
    for name in sorted(unexplained):
        report.require(False, "P6", f"{name} is on probation after fewer than two failures")


def check_status_shape(status: Json, report: Report) -> bool:
    shape = STATUS | ({"reason": str} if status.get("state") == "blocked" else {})
    return check_shape(status, shape, "`status`", report) and all(
        check_shape(node, ROLES.get(node["role"], {}), "a node of `status`", report)
        for node in status["nodes"]
    )


def check_tick_gaps(events: list[Json], limit_ms: float, report: Report) -> None:
    """`max_tick_gap_ms` covers a process's lifetime, so after a stall only a longer gap counts."""
    # By pid, the time until which a status may first show the gap of an injected stall.
    deadlines: dict[int, float] = {}
    excused_gaps_ms: dict[int, float] = {}
    gaps_ms: dict[str, float] = {}
    for event in events:
        if event["event"] == "disruption" and event["kind"] in STALLING_DISRUPTIONS:
            deadlines.update((node["pid"], math.inf) for node in event["nodes"])
        elif event["event"] == "fault_end":
            deadline = event["time"] + MAX_LOAD_DELAY_S
            deadlines = {pid: min(time, deadline) for pid, time in deadlines.items()}
        for node in get_status_output(event).get("nodes", []):
            pid, gap_ms = node["pid"], node.get("max_tick_gap_ms", 0)
            if pid in deadlines:
                excused_gaps_ms[pid] = max(excused_gaps_ms.get(pid, 0), gap_ms)
                if gap_ms > 0 and event["start_time"] > deadlines[pid]:
                    del deadlines[pid]
            elif node["role"] == "server" and gap_ms > excused_gaps_ms.get(pid, 0):
                gaps_ms[node["name"]] = max(gaps_ms.get(node["name"], 0), gap_ms)
    for name, gap_ms in gaps_ms.items():
        report.require(gap_ms <= limit_ms, "P4", f"{name} had a tick gap of {gap_ms} ms")
    report.counts["max tick gap in ms"] = math.ceil(max(gaps_ms.values(), default=0))


def check_commands(events: list[Json], report: Report) -> None:
    """A command may fail during a fault, but it must say why, and must not crash."""
    for event in events:
        if event["event"] == "command" and event["exit_status"] != 0:
            violations = (event["output"] or {}).get("violations", [])
            cause = event["stderr"].strip() or (is_command(event, ["bench"]) and violations)
            is_clean = event["exit_status"] in (1, 2) and cause
            description = f"{event['arguments']} exited with {event['exit_status']}"
            report.require(is_clean, "interface", f"{description}: {event['stderr']!r}")
            for text in violations if is_command(event, ["snapshot", "verify"]) else []:
                report.require(MISSING_REPLICA.search(text), "P2", f"{description}: {text}")
