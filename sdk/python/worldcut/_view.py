"""Builds `update` frames from binary keyframes and differences; see `docs/protocol.md`."""

import io
import struct
from collections import deque
from typing import Any

from ._json import decode_json

KEYFRAME, FRAGMENT, LAST_FRAGMENT = 0, 2, 3
# Added to the type of a frame that has the number of the last input.
INPUT_FLAG = 4
FLAG_BITS = 3
FLAG_ENTERED, FLAG_MOVED, FLAG_EDITED = 1, 2, 4
EDIT_REMOVE, EDIT_REPLACE = 0, 1


class Reader(io.BytesIO):
    def read_varint(self) -> int:
        [byte] = self.read(1)
        return byte if byte < 128 else byte - 128 + 128 * self.read_varint()

    def read_text(self) -> str:
        return self.read(self.read_varint()).decode()


class Coordinate:
    def __init__(self) -> None:
        self._bits = 0
        self.exact = 0.0
        # The shortest decimal that identifies `exact` among 32-bit floats, as in a JSON frame.
        self.decimal = 0.0

    def apply_move(self, reader: Reader) -> None:
        zigzag = reader.read_varint()
        self._bits = (self._bits + (zigzag >> 1 ^ -(zigzag & 1))) % 2**32
        encoded = self._bits.to_bytes(4, "little")
        [self.exact] = struct.unpack("<f", encoded)
        decimals = (float(f"{self.exact:.{digit_count}g}") for digit_count in range(6, 10))
        self.decimal = next(it for it in decimals if struct.pack("<f", it) == encoded)


class VisibleObject:
    def __init__(self, object_id: int, kind: str) -> None:
        self.id, self._kind = object_id, kind
        self.position = (Coordinate(), Coordinate())
        # The type name, key and JSON text of each row.
        self._rows: deque[tuple[str, int, str]] = deque()

    def apply_edits(self, reader: Reader) -> None:
        """Rotates each edited row to the front, so that edits in order take linear time."""
        rows, front_index = self._rows, 0
        for _ in range(reader.read_varint()):
            operation, index = reader.read_varint(), reader.read_varint()
            rows.rotate(front_index - index)
            front_index = index
            if operation == EDIT_REMOVE:
                rows.popleft()
            elif operation == EDIT_REPLACE:
                rows[0] = (*rows[0][:2], reader.read_text())
            else:
                rows.appendleft((reader.read_text(), reader.read_varint(), reader.read_text()))
        rows.rotate(front_index)

    def build_entry(self) -> dict[str, Any]:
        """Returns a fresh copy, which the application may change."""
        x, y = (coordinate.decimal for coordinate in self.position)
        entry: dict[str, Any] = {"id": str(self.id), "kind": self._kind, "x": x, "y": y}
        for name, key, text in self._rows:
            entry.setdefault("components", {}).setdefault(name, {})[str(key)] = decode_json(text)
        return entry


class View:
    """What one player sees."""

    def __init__(self) -> None:
        self._generation = 0
        self._own_handle = 0
        self._map_size: tuple[float, ...] = ()
        self._objects: dict[int, VisibleObject] = {}
        # The parts so far of a large frame.
        self.fragments: list[bytes] = []

    def has_partial_keyframe(self) -> bool:
        return bool(self.fragments) and self.fragments[0][:1] in (
            bytes([KEYFRAME]),
            bytes([INPUT_FLAG]),
        )

    def add_message(self, message: bytes) -> dict[str, Any]:
        """Returns an `update` if `message` is or completes a frame."""
        if message[0] % INPUT_FLAG < FRAGMENT:
            return self._convert_to_update(message)
        self.fragments.append(message[1:])
        if message[0] != LAST_FRAGMENT:
            return {"type": "fragment"}
        frame, self.fragments = b"".join(self.fragments), []
        return self._convert_to_update(frame)

    def _convert_to_update(self, frame: bytes) -> dict[str, Any]:
        """Applies `frame`, and returns the whole view."""
        reader = Reader(frame)
        frame_type, tick = reader.read_varint(), reader.read_varint()
        if frame_type % INPUT_FLAG == KEYFRAME:
            self._generation, self._own_handle = reader.read_varint(), reader.read_varint()
            self._map_size = struct.unpack("<2f", reader.read(8))
            self._objects.clear()
        update = {"type": "update", "generation": self._generation, "tick": tick}
        if frame_type >= INPUT_FLAG:
            update["input"] = reader.read_varint()
        handle = 0
        while reader.tell() < len(frame):
            gap, flags = divmod(reader.read_varint(), 1 << FLAG_BITS)
            handle += gap
            self._apply_record(handle, flags, reader)
        objects = [it.build_entry() for it in sorted(self._objects.values(), key=self._rank_object)]
        return update | {"objects": objects}

    def _apply_record(self, handle: int, flags: int, reader: Reader) -> None:
        if flags & FLAG_ENTERED:
            self._objects[handle] = VisibleObject(reader.read_varint(), reader.read_text())
        if flags & FLAG_MOVED:
            for coordinate in self._objects[handle].position:
                coordinate.apply_move(reader)
        if flags & FLAG_EDITED:
            self._objects[handle].apply_edits(reader)
        if flags == 0:
            del self._objects[handle]

    def _rank_object(self, other: VisibleObject) -> tuple[bool, float, int]:
        """Sorts the player first, and then the other objects by distance and id."""
        own, squared_distance = self._objects[self._own_handle], 0.0
        for start, end, size in zip(own.position, other.position, self._map_size, strict=True):
            offset = abs(end.exact - start.exact)
            squared_distance += min(offset, size - offset) ** 2
        return other is not own, squared_distance, other.id
