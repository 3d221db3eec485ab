"""Subscriptions to an actor's own assets, to a range of any object's rows, and to topics."""

import asyncio
import itertools
import json
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Any

from ._outcomes import ActionError


@dataclass(frozen=True)
class Changes:
    """What has happened in a subscription. All of it is provisional."""

    rows: dict[int, Any] = field(default_factory=dict)
    """The rows that are new or have another value, by key."""
    removed: list[int] = field(default_factory=list)
    """The keys of the rows that are gone."""
    messages: list[Any] = field(default_factory=list)
    """A topic's new messages, oldest first."""
    has_gap: bool = False
    """Messages may be missing before the first of `messages`, or before the next one."""
    error: ActionError | None = None
    """Why the subscription has ended. No changes follow."""


class Subscription:
    """It continues through reconnects and rollbacks, until it is closed."""

    def __init__(self, on_changes: Callable[[Changes], object], remove: Callable[[], None]) -> None:
        self.rows: dict[int, Any] = {}
        """All rows, as of the last changes."""
        self._on_changes = on_changes
        self._remove = remove
        self._has_started = False
        self._is_closed = False

    def close(self) -> None:
        """Ends the subscription, and cancels its pending callbacks."""
        self._is_closed = True
        self._remove()

    def _apply_frame(self, frame: Mapping[str, Any], has_gap: bool) -> None:
        if self._is_closed:
            return
        rows = {int(key): value for key, value in frame.get("rows", {}).items()}
        removed = [int(key) for key in frame.get("removed", [])]
        if frame.get("keyframe"):
            removed = [key for key in self.rows if key not in rows]
            # Python takes 1 and true for equal, so this compares the JSON.
            known = {key: json.dumps(value) for key, value in self.rows.items()}
            rows = {key: it for key, it in rows.items() if json.dumps(it) != known.get(key)}
        self.rows.update(rows)
        for key in removed:
            self.rows.pop(key, None)
        error = frame.get("error")
        error = error and ActionError(error["code"], error["message"])
        changes = Changes(rows, removed, frame.get("messages", []), has_gap, error)
        if changes != Changes() or not self._has_started:
            self._has_started = True
            self._on_changes(changes)


class Subscriptions:
    """Sends a session's subscriptions after each `sync`, and passes their frames to the game."""

    def __init__(self, signal_output: Callable[[], None]) -> None:
        self._signal_output = signal_output
        self._ids = itertools.count()
        # Each subscription, and the fields of its `subscribe` frame, which follow a topic.
        self._entries: dict[int, tuple[Subscription, dict[str, Any]]] = {}
        # The subscriptions that the gateway has had since the last `sync`.
        self._sent_ids: set[int] = set()

    def add_subscription(
        self, fields: dict[str, Any], on_changes: Callable[[Changes], object]
    ) -> Subscription:
        subscription_id = next(self._ids)

        def remove_entry() -> None:
            self._entries.pop(subscription_id, None)
            self._signal_output()

        self._entries[subscription_id] = (Subscription(on_changes, remove_entry), fields)
        self._signal_output()
        return self._entries[subscription_id][0]

    def handle_sync(self) -> None:
        """A `sync` ends the subscriptions at the gateway."""
        self._sent_ids.clear()

    def poll_frame(self, generation: int) -> str | None:
        for closed_id in self._sent_ids - self._entries.keys():
            self._sent_ids.remove(closed_id)
            return json.dumps({"type": "unsubscribe", "id": closed_id})
        for new_id, (_, fields) in self._entries.items():
            if new_id not in self._sent_ids:
                self._sent_ids.add(new_id)
                frame = {"type": "subscribe", "generation": generation, "id": new_id}
                return json.dumps(frame | fields)
        return None

    def handle_frame(self, frame: Mapping[str, Any]) -> None:
        if frame["id"] not in self._entries:
            return
        subscription, fields = self._entries[frame["id"]]
        has_gap = False
        if "error" in frame:
            del self._entries[frame["id"]]
            self._sent_ids.discard(frame["id"])
        elif "stream" in frame:
            position = (frame["stream"], frame["seq"])
            has_gap = "stream" in fields and (fields["stream"], fields["next_seq"]) != position
            next_seq = frame["seq"] + len(frame.get("messages", []))
            fields.update(stream=frame["stream"], next_seq=next_seq)
        # The callback runs through the event loop, so that its exceptions do not stop the client.
        asyncio.get_running_loop().call_soon(subscription._apply_frame, frame, has_gap)

    def close(self) -> None:
        """Ends every subscription with the code `closed`."""
        error = {"code": "closed", "message": "the client has stopped"}
        for subscription_id in list(self._entries):
            self.handle_frame({"id": subscription_id, "error": error})
