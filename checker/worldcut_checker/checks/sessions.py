"""Replays the frames of each session, checks the protocol, and derives each action's outcome."""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Literal

from ..history import Json
from .branches import BranchTree
from .report import Report
from .shapes import VALUES, check_frame_shape, has_shape

# An action is `unknown` if a restore interrupted it.
Outcome = Literal["open", "durable", "lost", "unknown"]


@dataclass
class Action:
    actor: str
    seq: int
    request: Json
    send_time: float
    # The index of the branch in which it was sent.
    branch: int
    # The highest epoch that had been seen when the action was sent; see `SeenEpochs`.
    seen_epoch: int
    # Such a release did not report or save the epoch in which an action started.
    is_of_earlier_release: bool = False
    outcome: Outcome = "open"
    outcome_time: float = 0
    # The current result. A `sync` voids one that is not durable.
    result: Json | None = None
    result_generation: int = 0
    # Every distinct result, void ones included.
    results: list[Json] = field(default_factory=list)

    def __str__(self) -> str:
        return f"action {self.seq} of {self.actor} (sent at {self.send_time} s: {self.request})"


def get_start_epoch(action: Action, result: Json) -> int:
    """Returns the lowest epoch in which `action` may have started."""
    if action.is_of_earlier_release and not result.get("start_epoch"):
        return action.seen_epoch
    return int(result["start_epoch" if "start_epoch" in result else "epoch"])


class SeenEpochs:
    """One player can tell another what it has seen, so results order the actions of other clients.

    An action follows every result that its gateway had sent, and every result that any client had
    received when the action's connection was opened.
    """

    def __init__(self) -> None:
        self._by_gateway: dict[str, int] = defaultdict(int)
        # The gateway's URL, and the highest epoch of any gateway at the start of the handshake.
        self._connections: dict[int, tuple[str, int]] = {}

    def add_connection(self, connection: int, url: str) -> None:
        self._connections[connection] = (url, max(self._by_gateway.values(), default=0))

    def add_result(self, connection: int, epoch: int) -> None:
        url, _ = self._connections[connection]
        self._by_gateway[url] = max(self._by_gateway[url], epoch)

    def get_epoch(self, connection: int) -> int:
        url, opening_epoch = self._connections[connection]
        return max(self._by_gateway[url], opening_epoch)


@dataclass
class SessionReplay:
    actor: str
    tree: BranchTree
    report: Report
    all_actions: list[Action]
    seen_epochs: SeenEpochs
    upgrade_time: float
    connection: int = 0
    has_sync: bool = False
    generation: int = 0
    next_seq: int = 1
    actions: dict[int, Action] = field(default_factory=dict)
    # The seqs with a `result` since the last `sync`.
    answered_seqs: set[int] = field(default_factory=set)
    # The epochs of the durable results that no `sync` has revoked.
    durable_epochs: set[int] = field(default_factory=set)

    def handle_action(self, frame: Json, time: float) -> None:
        if (frame["generation"], frame["seq"]) != (self.generation, self.next_seq):
            is_old = frame["generation"] < self.generation
            self.report.counts["old-generation actions" if is_old else "repeated seqs"] += 1
            return
        seen_epoch = self.seen_epochs.get_epoch(self.connection)
        branch = self.tree.find_by_generation(self.generation)
        action = Action(self.actor, frame["seq"], frame["action"], time, branch, seen_epoch)
        action.is_of_earlier_release = time < self.upgrade_time
        self.actions[action.seq] = action
        self.all_actions.append(action)
        self.next_seq += 1

    def handle_frame(self, frame: Json, time: float) -> None:
        subject = f"{frame} for {self.actor} at {time} s"
        if frame["type"] in ("result", "durable", "update"):
            self.report.require(self.has_sync, "P5", f"{subject} precedes `sync`")
        match frame["type"]:
            case "sync":
                self._handle_sync(frame, time, subject)
            case "result":
                self._handle_result(frame, subject)
            case "durable":
                for seq in frame["seqs"]:
                    self._handle_durable(seq, frame["snapshot"], time, subject)
            case "update":
                self._handle_update(frame, subject)
            case "error":
                # The session is the actor's only one, and this is its newest connection.
                is_allowed = frame["code"] == "overloaded"
                self.report.require(is_allowed, "P6", f"{subject} ends a valid connection")

    def _handle_sync(self, frame: Json, time: float, subject: str) -> None:
        require = self.report.require
        generation, next_seq = frame["generation"], frame["next_seq"]
        require(frame["actor"] == self.actor, "interface", f"{subject} names another actor")
        require(generation >= self.generation, "P6", f"{subject} follows a newer generation")
        if self.has_sync and generation > self.generation:
            self.report.counts["connections kept through a rollback"] += 1
        self._check_revocations(frame, subject)
        if "restored" in frame:
            for action in self.actions.values():
                if action.outcome == "open":
                    action.outcome, action.outcome_time = "unknown", time
            self.actions, self.next_seq = {}, 1
        require(next_seq <= self.next_seq, "P5", f"{subject} counts an action that was not sent")
        for seq in range(next_seq, self.next_seq):
            self._mark_lost(self.actions.pop(seq), generation, time)
        for action in self.actions.values():
            if action.outcome == "open" and action.result_generation != generation:
                action.result = None
        self.has_sync, self.generation, self.next_seq = True, generation, next_seq
        self.answered_seqs.clear()

    def _check_revocations(self, sync: Json, subject: str) -> None:
        """`restored` must revoke exactly the durable actions that the world no longer has."""
        branch = self.tree.find_by_generation(sync["generation"])
        if branch == self.tree.find_by_generation(self.generation) and "restored" not in sync:
            return
        claimed = {e for e in self.durable_epochs if e <= sync.get("restored", math.inf)}
        expected = {e for e in self.durable_epochs if self.tree.contains_epoch(branch, e)}
        description = f"{subject} gives a wrong outcome to epochs {sorted(claimed ^ expected)[:5]}"
        self.report.require(claimed == expected, "P5", description)
        self.durable_epochs = claimed

    def _mark_lost(self, action: Action, generation: int, time: float) -> None:
        require = self.report.require
        require(action.outcome != "durable", "P5", f"durable {action} is lost at {time} s")
        is_undone = action.result is None or action.result_generation < generation
        require(is_undone, "P5", f"{action} has a result, and is lost without a rollback")
        action.outcome, action.outcome_time = "lost", time

    def _handle_result(self, frame: Json, subject: str) -> None:
        require = self.report.require
        if not (action := self.actions.get(frame["seq"])):
            require(False, "P5", f"{subject} is for a lost or unsent action")
            return
        is_fitting = not frame["ok"] or has_shape(frame["value"], VALUES[action.request["kind"]])
        if not require(is_fitting, "P5", f"{subject} is not a result of {action}"):
            return
        is_same = action.result in (None, frame)
        if action.is_of_earlier_release and action.result and "start_epoch" not in action.result:
            is_same |= frame == action.result | {"start_epoch": 0}
        if not require(is_same, "P5", f"{subject} contradicts {action.outcome} {action.result}"):
            return
        is_causal = frame["epoch"] >= get_start_epoch(action, frame) >= action.seen_epoch
        require(is_causal, "P2", f"{subject} precedes epoch {action.seen_epoch}, seen before it")
        action.result, action.result_generation = frame, self.generation
        if frame not in action.results:
            action.results.append(frame)
        self.answered_seqs.add(action.seq)
        self.seen_epochs.add_result(self.connection, frame["epoch"])

    def _handle_update(self, frame: Json, subject: str) -> None:
        is_current = frame["generation"] == self.generation
        self.report.require(is_current, "P5", f"{subject} is not of generation {self.generation}")
        if ids := [record["id"] for record in frame.get("objects", [])]:
            self.report.counts["views with several objects"] += len(ids) > 1
            is_view = ids[0] == self.actor and len(set(ids)) == len(ids)
            self.report.require(is_view, "interface", f"{subject} lacks the actor or has a repeat")

    def _handle_durable(self, seq: int, snapshot_id: int, time: float, subject: str) -> None:
        action = self.actions.get(seq)
        if not (action and action.result and seq in self.answered_seqs):
            self.report.require(False, "P5", f"{subject} has no preceding result for seq {seq}")
            return
        is_same_epoch = snapshot_id == action.result["epoch"]
        self.report.require(
            is_same_epoch, "P5", f"{subject} has another epoch than {action.result}"
        )
        if action.outcome == "open":
            action.outcome, action.outcome_time = "durable", time
            self.durable_epochs.add(snapshot_id)


def replay_sessions(events: list[Json], tree: BranchTree, report: Report) -> list[Action]:
    """Returns every action of the players, in the order of sending."""
    actions: list[Action] = []
    sessions: dict[str, SessionReplay] = {}
    owners: dict[int, SessionReplay] = {}
    seen_epochs = SeenEpochs()
    upgrade_time = next((e["time"] for e in events if e["event"] == "upgrade"), 0)
    for event in events:
        kind, time = event["event"], event["time"]
        if kind == "open":
            seen_epochs.add_connection(event["connection"], event["url"])
        elif kind == "attach":
            session = SessionReplay(
                event["actor"], tree, report, actions, seen_epochs, upgrade_time
            )
            session = sessions.setdefault(event["session"], session)
            session.connection, session.has_sync = event["connection"], False
            owners[session.connection] = session
            report.counts["connections"] += 1
        elif kind == "settled":
            for action in actions:
                report.require(action.outcome != "open", "P5", f"{action} has no outcome")
        elif kind in ("send", "receive"):
            frame, owner = event["frame"], owners.get(event["connection"])
            is_current = owner is not None and owner.connection == event["connection"]
            if kind == "receive":
                if check_frame_shape(frame, report) and owner and is_current:
                    owner.handle_frame(frame, time)
            elif owner and is_current and frame["type"] == "action":
                owner.handle_action(frame, time)
            elif sessions and not is_current and (owner or frame["type"] == "hello"):
                report.counts[f"late {frame['type']} frames"] += 1
    report.counts.update(f"actions {action.outcome}" for action in actions)
    return actions
