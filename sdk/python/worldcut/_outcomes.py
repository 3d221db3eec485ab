"""Outcomes, their ordered stream, and the rule by which a notice revises them."""

import asyncio
import enum
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, NamedTuple


@dataclass(frozen=True)
class ActionError:
    """The failure of one action, such as `insufficient_funds`."""

    code: str
    message: str


@dataclass(frozen=True)
class ActionResult:
    """What an action returned, and the epoch in which it finished. `error` is None on success."""

    epoch: int
    value: Any
    error: ActionError | None
    start_epoch: int
    """Restoring an earlier snapshot revokes the action."""
    value_error: ActionError | None
    """The action succeeded, but this error has replaced its `value` by None."""


class Status(enum.StrEnum):
    DURABLE = "durable"
    """A complete snapshot holds the result, which may be a failure."""
    LOST = "lost"
    """The action has no effect, unless the history is lost later. It is safe to submit it again."""
    REVOKED = "revoked"
    """The world went back to a snapshot from before the action started. It has no effect."""
    UNKNOWN = "unknown"
    """The action may have taken effect, at most once."""


@dataclass(frozen=True)
class Outcome:
    """How an action ended. `result` is present if `status` is DURABLE."""

    status: Status
    result: ActionResult | None = None


@dataclass(frozen=True)
class OutcomeEvent:
    """An action's first outcome, or a revision of it. Its newest event is its current outcome."""

    action_id: int
    outcome: Outcome
    restored: int | None
    """The snapshot to which the world has gone back, if that caused this event."""


class _Epochs(NamedTuple):
    """Those of a durable result."""

    start_epoch: int
    epoch: int


def _summarize_outcome(outcome: Outcome) -> _Epochs | Status:
    """Returns what decides how a notice revises `outcome`."""
    result = outcome.result
    return _Epochs(result.start_epoch, result.epoch) if result else outcome.status


def _apply_notice(summary: _Epochs | Status, restored: int | None) -> Outcome | None:
    """Returns the revision of an outcome, or None if it is unchanged."""
    if summary is Status.UNKNOWN:
        return None
    # A revoked action becomes unknown, since a restore may undo an earlier one.
    if summary is Status.REVOKED or restored is None:
        return Outcome(Status.UNKNOWN)
    if not isinstance(summary, _Epochs) or summary.epoch <= restored:
        return None
    return Outcome(Status.REVOKED if summary.start_epoch > restored else Status.UNKNOWN)


class OutcomeLog:
    """Turns a session's first outcomes and notices into calls of `on_outcome`."""

    def __init__(self, on_outcome: Callable[[OutcomeEvent], object] | None) -> None:
        self._on_outcome = on_outcome
        # The snapshot of each restore, or None for a lost history.
        self._notices: list[int | None] = []
        # By action id, in the order of the first outcomes. It stays empty without `on_outcome`.
        self._revisable: dict[int, _Epochs | Status] = {}

    def count_notices(self) -> int:
        return len(self._notices)

    def add_event(self, action_id: int, outcome: Outcome, restored: int | None) -> None:
        if self._on_outcome is None:
            return
        if outcome.status is not Status.UNKNOWN:
            self._revisable[action_id] = _summarize_outcome(outcome)
        else:
            self._revisable.pop(action_id, None)
        event = OutcomeEvent(action_id, outcome, restored)
        asyncio.get_running_loop().call_soon(self._on_outcome, event)

    def add_notice(self, restored: int | None) -> None:
        """Applies the restore of snapshot `restored`, or a lost history if that is None."""
        self._notices.append(restored)
        for action_id, summary in list(self._revisable.items()):
            if outcome := _apply_notice(summary, restored):
                self.add_event(action_id, outcome, restored)

    def revise_outcome(self, outcome: Outcome, notice_count: int) -> Outcome:
        """Returns the current state of an `outcome` that followed `notice_count` notices."""
        for restored in self._notices[notice_count:]:
            outcome = _apply_notice(_summarize_outcome(outcome), restored) or outcome
        return outcome

    def forget_outcomes_before(self, action_id: int) -> None:
        self._revisable = {key: it for key, it in self._revisable.items() if key >= action_id}
