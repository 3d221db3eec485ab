"""One session's subscriptions and inputs. It records a violation as a failed observation."""

from typing import Any

from .history import History, Json

# The object of zone 0 has the chat and the quotes.
SUBSCRIPTIONS: list[Json] = [
    {"name": "balances"},
    {"name": "items"},
    {"name": "quotes", "object": "0"},
    {"name": "chat", "object": "0"},
]
BALANCES, ITEMS, QUOTES, CHAT = range(4)


class Watcher:
    def __init__(self, history: History, lines: dict[tuple[str, int], Json]) -> None:
        # The rows of each subscription that has had a keyframe since the last `sync`.
        self.rows: dict[int, Json] = {}
        self.texts: list[str] = []
        self.inventory: Json = {}
        self.input_number = 0
        self.echoed_number = 0
        self._history = history
        # Every watcher's chat lines, by their stream and number.
        self._lines = lines
        self._cursor: Json = {}
        self._streams: set[str] = set()
        self._generation = 0
        # A rollback reruns a `say` that was in flight, so a text is unique only in one generation.
        self._generations_by_text: dict[str, int] = {}

    def list_subscriptions(self, generation: int) -> list[Json]:
        """Returns the frames that follow a `sync`."""
        self.rows.clear()
        self._generation = generation
        self.echoed_number = 0
        frames = [{"id": index, **fields} for index, fields in enumerate(SUBSCRIPTIONS)]
        frames[CHAT] |= self._cursor
        return [{"type": "subscribe", "generation": generation, **frame} for frame in frames]

    def has_inventory(self) -> bool:
        """Returns whether the subscribed assets equal the last result of `inspect`."""
        gold, items = self.rows.get(BALANCES, {}).get("0", 0), set(self.rows.get(ITEMS, {}))
        return (gold, items) == (self.inventory.get("gold"), set(self.inventory.get("items", [])))

    def handle_frame(self, frame: Json) -> None:
        if "input" in frame:
            self._require(frame["input"] <= self.input_number, "an unsent input is echoed", frame)
            self.echoed_number = frame["input"]
        elif "error" in frame and frame["type"] == "changes":
            self._require(False, "a subscription has ended", frame)
        elif "stream" in frame:
            self._handle_lines(frame)
        elif frame["type"] == "changes":
            self._handle_rows(frame)

    def _handle_rows(self, frame: Json) -> None:
        if frame.get("keyframe"):
            self.rows[frame["id"]] = {}
        self._require(frame["id"] in self.rows, "a difference precedes its keyframe", frame)
        rows = self.rows.setdefault(frame["id"], {})
        rows.update(frame.get("rows", {}))
        for key in frame.get("removed", []):
            self._require(rows.pop(key, None) is not None, "a missing row is removed", frame)

    def _handle_lines(self, frame: Json) -> None:
        stream, lines = frame["stream"], frame.get("messages", [])
        if stream == self._cursor.get("stream"):
            self._require(frame["seq"] >= self._cursor["next_seq"], "a line is repeated", frame)
        else:
            self._require(stream not in self._streams, "an earlier stream returns", frame)
            self._streams.add(stream)
        for seq, line in enumerate(lines, frame["seq"]):
            known = self._lines.setdefault((stream, seq), line)
            self._require(known == line, "another client has another line", frame)
            is_new = self._generations_by_text.get(line["text"]) != self._generation
            self._require(is_new, "a line has two numbers", frame)
            self._generations_by_text[line["text"]] = self._generation
            self.texts.append(line["text"])
        self._cursor = {"stream": stream, "next_seq": frame["seq"] + len(lines)}

    def _require(self, condition: Any, problem: str, frame: Json) -> None:
        if not condition:
            self._history.record_observation("subscriptions", problem, frame, [])
