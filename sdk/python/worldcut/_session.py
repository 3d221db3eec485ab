"""The client's side of the protocol, without I/O."""

import asyncio
import enum
import json
import math
import uuid
from collections import deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from typing import Any

# The most actions sent ahead of the acknowledgement: half the gateway's limit.
MAX_SENT_ACTIONS = 8_192
MAX_UNFINISHED_ACTIONS = 16_384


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
    """The action has no effect, now or later. It is safe to submit it again."""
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
class Sync:
    """The start of a connection or of a generation."""

    generation: int
    actor: str
    restored: int | None
    """A durable result is revoked if `start_epoch` is above this, and unknown if `epoch` is."""
    history_lost: bool
    """The world may lack any of the actions that were reported as durable."""


class _Action:
    def __init__(self, text: str, notices: list[Sync]) -> None:
        loop = asyncio.get_running_loop()
        self.text = text
        # The session's notices of revoked actions, and how many preceded the outcome.
        self._notices = notices
        self._notice_count = 0
        self._submission_notice_count = len(notices)
        # The action cannot have started in an earlier epoch.
        self.earliest_epoch = 0
        self.provisional: ActionResult | None = None
        self.first_result: asyncio.Future[ActionResult | None] = loop.create_future()
        self.outcome: asyncio.Future[Outcome] = loop.create_future()

    def set_result(self, result: ActionResult | None) -> None:
        self.provisional = result
        if not self.first_result.done():
            self.first_result.set_result(result)

    def finish(self, status: Status) -> None:
        """Only the first outcome counts."""
        self.set_result(self.provisional if status is Status.DURABLE else None)
        if not self.outcome.done():
            self._notice_count = len(self._notices)
            self.outcome.set_result(Outcome(status, self.provisional))

    def is_result_revoked(self) -> bool:
        if len(self._notices) == self._submission_notice_count or not self.outcome.done():
            return False
        return self.revise_outcome(self.outcome.result()).status is not Status.DURABLE

    def revise_outcome(self, outcome: Outcome) -> Outcome:
        """Applies the later notices, which the game may have handled already.

        Only the newest can revoke the action, since a later restore may undo an earlier one.
        """
        notices = self._notices[self._notice_count :]
        if outcome.status is Status.REVOKED and len(notices) > 1:
            return Outcome(Status.UNKNOWN)
        if (result := outcome.result) is None:
            return outcome
        for notice in notices:
            restored = math.inf if notice.restored is None else notice.restored
            if result.start_epoch > restored and notice is notices[-1]:
                return Outcome(Status.REVOKED)
            if notice.history_lost or result.epoch > restored:
                return Outcome(Status.UNKNOWN)
        return outcome


class ActionHandle:
    """Follows one action. Cancelling a wait does not cancel the action."""

    def __init__(self, action: _Action) -> None:
        self._action = action

    async def wait_for_result(self) -> ActionResult | None:
        """Returns the first result, which a rollback can still undo.

        Returns None if the action had no result, or a notice has taken that back.
        """
        result = await asyncio.shield(self._action.first_result)
        return None if self._action.is_result_revoked() else result

    async def wait_for_outcome(self) -> Outcome:
        """Returns how the action ended. A restore that has revoked it since then counts."""
        return self._action.revise_outcome(await asyncio.shield(self._action.outcome))


class Session:
    """Numbers one actor's actions and tracks each to its outcome, across connections."""

    def __init__(self, resubmit_lost: bool, affinity: bool) -> None:
        self._affinity = affinity
        self._resubmit_lost = resubmit_lost
        self._id = uuid.uuid4().hex
        self._resume: str | None = None
        # The generation of the last `sync`, while its connection is usable.
        self._generation: int | None = None
        # The generation in which a move started, until the next `sync`.
        self._move_generation: int | None = None
        self._ack_seq = 0
        self._history_lost = False
        self._notices: list[Sync] = []
        self._last_sync: Sync | None = None
        # The lowest epoch that the cluster can be in, given the frames so far.
        self._earliest_epoch = 0
        # By `seq`, from `_ack_seq + 1` on.
        self._sent: dict[int, _Action] = {}
        self._unsent: deque[_Action] = deque()

    def submit(self, action: Mapping[str, Any]) -> ActionHandle:
        if len(self._sent) + len(self._unsent) >= MAX_UNFINISHED_ACTIONS:
            raise asyncio.QueueFull(f"the session has {MAX_UNFINISHED_ACTIONS} unfinished actions")
        text = json.dumps(dict(action), allow_nan=False, ensure_ascii=False, separators=(",", ":"))
        # Only a lone surrogate has no UTF-8, and its escape in Python is also that of JSON.
        self._unsent.append(_Action(text.encode(errors="backslashreplace").decode(), self._notices))
        return ActionHandle(self._unsent[-1])

    def start_connection(self, token: str, location: int | None = None) -> str:
        """Holds actions back until the next `sync`, and returns the `hello` frame."""
        self._generation = None
        hello = {"type": "hello", "token": token, "session": self._id, "ack_seq": self._ack_seq}
        hello["binary_views"] = hello["view_fragments"] = True
        options = {"resume": self._resume, "affinity": self._affinity, "location": location}
        return json.dumps(hello | {key: it for key, it in options.items() if it is not None})

    def start_move(self, token: str, location: int) -> str:
        """Like `start_connection`, for the gateway that a hint named."""
        self._move_generation = self._generation
        return self.start_connection(token, location)

    def cancel_move(self) -> None:
        """Continues on the connection from before `start_move`."""
        self._generation, self._move_generation = self._move_generation, None

    def poll_frame(self) -> str | None:
        """Returns the next action frame, if one may be sent now."""
        if self._generation is None or not self._unsent or len(self._sent) >= MAX_SENT_ACTIONS:
            return None
        seq = self._ack_seq + len(self._sent) + 1
        action = self._sent[seq] = self._unsent.popleft()
        action.earliest_epoch = self._earliest_epoch
        numbers = f'"generation":{self._generation},"seq":{seq},"ack_seq":{self._ack_seq}'
        return f'{{"type":"action",{numbers},"action":{action.text}}}'

    def handle_sync(self, frame: Mapping[str, Any]) -> Sync:
        restored = frame.get("restored")
        if restored is not None:
            revoked_seq = frame.get("revoked_seq", math.inf)
            self._finish_sent(lambda seq, it: seq >= revoked_seq or it.earliest_epoch > restored)
            self._earliest_epoch = restored + 1
        missing = [self._sent.pop(seq) for seq in list(self._sent) if seq >= frame["next_seq"]]
        lost = [action for action in missing if not action.outcome.done()]
        history_lost, self._history_lost = self._history_lost or len(lost) < len(missing), False
        # Without a rollback, these actions were only overtaken by the move, and have never started.
        is_overtaken = self._move_generation == frame["generation"]
        self._move_generation = None
        if self._resubmit_lost or is_overtaken:
            self._unsent.extendleft(reversed(lost))
        else:
            for action in lost:
                action.finish(Status.LOST)
        self._generation, self._resume = frame["generation"], frame["resume"]
        sync = self._last_sync = Sync(frame["generation"], frame["actor"], restored, history_lost)
        if restored is not None or history_lost:
            self._notices.append(sync)
        return sync

    def take_pending_notice(self) -> Sync | None:
        """Returns the notice of a lost history that the next `sync` would have carried."""
        if not self._history_lost or self._last_sync is None:
            return None
        self._history_lost = False
        self._notices.append(replace(self._last_sync, restored=None, history_lost=True))
        return self._notices[-1]

    def handle_result(self, frame: Mapping[str, Any]) -> None:
        self._earliest_epoch = max(self._earliest_epoch, frame["epoch"])
        if action := self._sent.get(frame["seq"]):
            errors = (frame.get("error"), frame.get("value_error"))
            error, value_error = (it and ActionError(it["code"], it["message"]) for it in errors)
            epoch, value = frame["epoch"], frame.get("value")
            start_epoch = frame.get("start_epoch", epoch)
            action.set_result(ActionResult(epoch, value, error, start_epoch, value_error))

    def handle_durable(self, frame: Mapping[str, Any]) -> None:
        self._earliest_epoch = max(self._earliest_epoch, frame["snapshot"] + 1)
        for seq in frame["seqs"]:
            if action := self._sent.get(seq):
                action.finish(Status.DURABLE)
        while (oldest := self._sent.get(self._ack_seq + 1)) and oldest.outcome.done():
            self._ack_seq += 1
            del self._sent[self._ack_seq]

    def restart(self, history_lost: bool = False) -> None:
        """Continues under a new id, because the cluster no longer knows the session."""
        self._finish_sent(lambda _seq, _action: False)
        self._history_lost |= history_lost
        self._id = uuid.uuid4().hex
        self._generation = self._move_generation = self._resume = None
        # The cluster may now be in another history, whose epochs are lower.
        self._earliest_epoch = 0

    def close(self) -> None:
        """Finishes every action: the sent ones as unknown, and the others as lost."""
        self.restart()
        while self._unsent:
            self._unsent.popleft().finish(Status.LOST)

    def _finish_sent(self, is_revoked: Callable[[int, _Action], bool]) -> None:
        for seq, action in self._sent.items():
            action.finish(Status.REVOKED if is_revoked(seq, action) else Status.UNKNOWN)
        self._sent.clear()
        self._ack_seq = 0
