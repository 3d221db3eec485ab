"""The record of a run: `history.jsonl`, and one file for each exported snapshot."""

import json
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

Json = dict[str, Any]


class History:
    """Appends events in the order in which this process observed them."""

    def __init__(self, directory: Path) -> None:
        (directory / "exports").mkdir(parents=True)
        self.directory = directory
        self._file = (directory / "history.jsonl").open("w")
        self._start_time = time.monotonic()

    def get_time(self) -> float:
        return round(time.monotonic() - self._start_time, 4)

    def record_event(self, event: str, **fields: Any) -> None:
        line = json.dumps({"time": self.get_time(), "event": event, **fields})
        self._file.write(line + "\n")

    def record_observation(
        self, promise: str, subject: str, observed: Any, allowed: Sequence[Any] = (True,)
    ) -> None:
        """Records the outcome of a directed test, which the offline check compares."""
        self.record_event(
            "observation", promise=promise, subject=subject, observed=observed, allowed=allowed
        )

    def close(self) -> None:
        self._file.close()


def get_export_path(directory: Path, snapshot_id: int) -> Path:
    return directory / "exports" / f"{snapshot_id}.jsonl"


def get_transfers_path(directory: Path) -> Path:
    return directory / "transfers.jsonl"


def get_reread_transfers_path(directory: Path) -> Path:
    return directory / "transfers-reread.jsonl"


def read_json_lines(path: Path) -> list[Json]:
    with path.open() as file:
        return [json.loads(line) for line in file]
