"""The client's side of the protocol, without I/O."""

import asyncio
import itertools
import json
import math
import uuid
from collections import deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from typing import Any

from ._outcomes import ActionError, ActionResult, Outcome, OutcomeLog, Status
from ._subscriptions import Subscriptions

# The most actions sent ahead of the acknowledgement: half the gateway's limit.
MAX_SENT_ACTIONS = 8_192
MAX_UNFINISHED_ACTIONS = 16_384
MAX_INPUT_BYTES = 4 << 10


@dataclass(frozen=True)
class Sync:
    """The start of a connection or of a generation."""

    generation: int
    actor: str
    restored: int | None
    """The snapshot to which the world has gone back. `on_outcome` has named the actions."""
    history_lost: bool
    """The world may lack any durable action, and may have any lost or revoked one."""


class _Action:
    def __init__(self, action_id: int, text: str, outcomes: OutcomeLog) -> None:
        loop = asyncio.get_running_loop()
        self.id = action_id
        self.text = text
        self._outcomes = outcomes
        # How many notices preceded the first outcome.
        self._notice_count = 0
        self._submission_notice_count = outcomes.count_notices()
        # The action cannot have started in an earlier epoch.
        self.earliest_epoch = 0
        self.was_sent = False
        self.provisional: ActionResult | None = None
        self.first_result: asyncio.Future[ActionResult | None] = loop.create_future()
        self.outcome: asyncio.Future[Outcome] = loop.create_future()

    def set_result(self, result: ActionResult | None) -> None:
        self.provisional = result
        if not self.first_result.done():
            self.first_result.set_result(result)

    def finish(self, status: Status, restored: int | None = None) -> None:
        """Only the first outcome counts."""
        self.set_result(self.provisional if status is Status.DURABLE else None)
        if not self.outcome.done():
            self._notice_count = self._outcomes.count_notices()
            self.outcome.set_result(Outcome(status, self.provisional))
            self._outcomes.add_event(self.id, self.outcome.result(), restored)

    def is_result_revoked(self) -> bool:
        has_notice = self._outcomes.count_notices() > self._submission_notice_count
        return has_notice and self.outcome.done() and self.get_current_outcome().result is None

    def get_current_outcome(self) -> Outcome:
        return self._outcomes.revise_outcome(self.outcome.result(), self._notice_count)


class ActionHandle:
    """Reports the current state of one action. Cancelling a wait does not cancel the action."""

    def __init__(self, action: _Action) -> None:
        self._action = action

    @property
    def id(self) -> int:
        """The `action_id` of the action's outcome events. A client numbers its actions from 0."""
        return self._action.id

    async def wait_for_result(self) -> ActionResult | None:
        """Returns the first result, which a rollback can still undo.

        Returns None if the action had no result, or a notice has taken that back.
        """
        result = await asyncio.shield(self._action.first_result)
        return None if self._action.is_result_revoked() else result

    async def wait_for_outcome(self) -> Outcome:
        """Waits until the action has an outcome, and returns its current one."""
        await asyncio.shield(self._action.outcome)
        return self._action.get_current_outcome()


def _encode_fields(fields: Mapping[str, Any]) -> str:
    text = json.dumps(dict(fields), allow_nan=False, ensure_ascii=False, separators=(",", ":"))
    # Only a lone surrogate has no UTF-8, and its escape in Python is also that of JSON.
    return text.encode(errors="backslashreplace").decode()


class Session:
    """Numbers one actor's actions and tracks each to its outcome, across connections."""

    def __init__(
        self,
        resubmit_lost: bool,
        affinity: bool,
        outcomes: OutcomeLog,
        subscriptions: Subscriptions,
    ) -> None:
        self._subscriptions = subscriptions
        self._outcomes = outcomes
        self._action_ids = itertools.count()
        self._affinity = affinity
        self._resubmit_lost = resubmit_lost
        self._id = uuid.uuid4().hex
        self._resume: str | None = None
        # The last `resume` of the evicted session, until the next `sync`.
        self._expired_resume: str | None = None
        # The generation of the last `sync`, while its connection is usable.
        self._generation: int | None = None
        # The generation in which a move started, until the next `sync`.
        self._move_generation: int | None = None
        self._ack_seq = 0
        # The highest `snapshot` of a `durable` frame since the last notice.
        self._durable_epoch = 0
        # Whether the next `Sync` has to report a lost history.
        self._history_lost = False
        self._last_sync: Sync | None = None
        # The lowest epoch that the cluster can be in, given the frames so far.
        self._earliest_epoch = 0
        # By `seq`, from `_ack_seq + 1` on.
        self._sent: dict[int, _Action] = {}
        self._unsent: deque[_Action] = deque()
        self._input_number = 0
        # The newest input. It is sent again after each `sync`, and runs only if the world lacks it.
        self._input_text: str | None = None
        self._is_input_due = False

    def submit(self, action: Mapping[str, Any]) -> ActionHandle:
        if len(self._sent) + len(self._unsent) >= MAX_UNFINISHED_ACTIONS:
            raise asyncio.QueueFull(f"the session has {MAX_UNFINISHED_ACTIONS} unfinished actions")
        text = _encode_fields(action)
        self._unsent.append(_Action(next(self._action_ids), text, self._outcomes))
        return ActionHandle(self._unsent[-1])

    def set_input(self, fields: Mapping[str, Any]) -> int:
        text = _encode_fields(fields)
        if len(text.encode()) > MAX_INPUT_BYTES:
            raise ValueError(f"the input has over {MAX_INPUT_BYTES} bytes")
        self._input_text, self._is_input_due = text, True
        self._input_number += 1
        return self._input_number

    def start_connection(self, token: str, location: int | None = None) -> str:
        """Holds actions back until the next `sync`, and returns the `hello` frame."""
        self._generation = None
        hello = {"type": "hello", "token": token, "session": self._id, "ack_seq": self._ack_seq}
        hello["binary_views"] = hello["view_fragments"] = True
        options = {"resume": self._resume, "affinity": self._affinity, "location": location}
        options["durable_epoch"] = self._durable_epoch or None
        options["expired_resume"] = self._expired_resume
        return json.dumps(hello | {key: it for key, it in options.items() if it is not None})

    def start_move(self, token: str, location: int) -> str:
        """Like `start_connection`, for the gateway that a hint named."""
        self._move_generation = self._generation
        return self.start_connection(token, location)

    def cancel_move(self) -> None:
        """Continues on the connection from before `start_move`."""
        self._generation, self._move_generation = self._move_generation, None

    def poll_frame(self) -> str | None:
        """Returns the next frame, if one may be sent now."""
        if self._generation is None:
            return None
        frame = self._subscriptions.poll_frame(self._generation)
        return frame or self._poll_action() or self._poll_input()

    def _poll_input(self) -> str | None:
        if not self._is_input_due or self._input_text is None:
            return None
        self._is_input_due = False
        numbers = f'"generation":{self._generation},"number":{self._input_number}'
        return f'{{"type":"input",{numbers},"input":{self._input_text}}}'

    def _poll_action(self) -> str | None:
        if not self._unsent or len(self._sent) >= MAX_SENT_ACTIONS:
            return None
        seq = self._ack_seq + len(self._sent) + 1
        action = self._sent[seq] = self._unsent.popleft()
        action.earliest_epoch, action.was_sent = self._earliest_epoch, True
        numbers = f'"generation":{self._generation},"seq":{seq},"ack_seq":{self._ack_seq}'
        return f'{{"type":"action",{numbers},"action":{action.text}}}'

    def handle_sync(self, frame: Mapping[str, Any]) -> Sync:
        restored = frame.get("restored")
        if restored is not None:
            revoked_seq = frame.get("revoked_seq", math.inf)
            self._apply_notice(restored)
            self._finish_sent(
                restored, lambda seq, it: seq >= revoked_seq or it.earliest_epoch > restored
            )
            self._earliest_epoch = restored + 1
        missing = [self._sent.pop(seq) for seq in list(self._sent) if seq >= frame["next_seq"]]
        lost = [action for action in missing if not action.outcome.done()]
        if len(lost) < len(missing):
            self._apply_notice(None)
        history_lost, self._history_lost = self._history_lost, False
        # Without a rollback, a move or a patch only overtook these actions, which never started.
        previous = self._generation or self._move_generation
        is_patch = frame.get("lossless", False) and previous == frame["generation"] - 1
        is_overtaken = is_patch or self._move_generation == frame["generation"]
        self._move_generation = None
        if self._resubmit_lost or is_overtaken:
            self._unsent.extendleft(reversed(lost))
        else:
            for action in lost:
                action.finish(Status.LOST)
        self._generation, self._resume = frame["generation"], frame["resume"]
        self._expired_resume = None
        self._subscriptions.handle_sync()
        self._is_input_due = True
        self._last_sync = Sync(frame["generation"], frame["actor"], restored, history_lost)
        return self._last_sync

    def take_pending_notice(self) -> Sync | None:
        """Returns the notice of a lost history that the next `sync` would have carried."""
        if not self._history_lost or self._last_sync is None:
            return None
        self._history_lost = False
        return replace(self._last_sync, restored=None, history_lost=True)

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
        self._durable_epoch = max(self._durable_epoch, frame["snapshot"])
        for seq in frame["seqs"]:
            if action := self._sent.get(seq):
                action.finish(Status.DURABLE)
        while (oldest := self._sent.get(self._ack_seq + 1)) and oldest.outcome.done():
            self._ack_seq += 1
            del self._sent[self._ack_seq]

    def restart(self, history_lost: bool = False) -> None:
        """Continues under a new id, because the cluster no longer knows the session."""
        if history_lost:
            self._apply_notice(None)
        self._finish_sent(None, lambda _seq, _action: False)
        self._id = uuid.uuid4().hex
        self._expired_resume = self._resume or self._expired_resume
        self._generation = self._move_generation = self._resume = None
        # The cluster may now be in another history, whose epochs are lower.
        self._earliest_epoch = 0

    def close(self) -> None:
        """Finishes every action: the sent ones as unknown, and the others as lost."""
        self.restart()
        while self._unsent:
            self._unsent.popleft().finish(Status.LOST)

    def _apply_notice(self, restored: int | None) -> None:
        """Applies the restore of snapshot `restored`, or a lost history if that is None."""
        self._history_lost |= restored is None
        self._durable_epoch, self._resume, self._expired_resume = 0, None, None
        self._outcomes.add_notice(restored)
        # The world may have the first attempt of an action that waits for its resubmission.
        while restored is None and self._unsent and self._unsent[0].was_sent:
            self._unsent.popleft().finish(Status.UNKNOWN)

    def _finish_sent(
        self, restored: int | None, is_revoked: Callable[[int, _Action], bool]
    ) -> None:
        for seq, action in self._sent.items():
            action.finish(Status.REVOKED if is_revoked(seq, action) else Status.UNKNOWN, restored)
        self._sent.clear()
        self._ack_seq = 0
        # The next session has no record of the input, and would run it again.
        self._input_text = None
