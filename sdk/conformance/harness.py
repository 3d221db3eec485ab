"""Controls a real cluster, and one SDK through its driver program.

A driver takes `{"gateways", "token", "resubmit_lost"}` as its argument, and submits each line of
its standard input as an action, numbered from 0. It prints one JSON object a line:

    {"event": "sync", "generation": 1, "restored": null}
    {"event": "update", "update": {...}}
    {"event": "result", "id": 0, "action_id": 0, "result": {"value": ..., "error": null}}
    {"event": "outcome", "id": 0, "status": "durable", "result": {...}}
    {"event": "details", "id": 0, "start_epoch": 7, "value_error": null}
    {"event": "stream", "action_id": 0, "status": "revoked", "result": null, "restored": 8}
    {"event": "input", "id": 0, "number": 1}
    {"event": "changes", "id": 0, "rows": {"0": 5}, "removed": ["1"], "all_rows": {"0": 5},
     "messages": [], "has_gap": false, "error": null}
    {"event": "history_lost"}
    {"event": "closed", "code": "replaced"}

`stream` is an event of the outcome stream; `result`, `outcome` and `details` are from the handle.
The line `input {...}` sends an input. `subscribe {...}` has `name`, and may have `object`,
`first_key` and `last_key`; `unsubscribe 5` ends the subscription of line 5.
The line `forget 5` forgets the outcomes before that `action_id`.
For the line `reread`, it waits for the outcome of the last action again, and prints
`{"event": "reread", "status": "revoked", "has_result": false}`.

The TypeScript and C# drivers take `has_infinite_timeouts`.
The C# driver also takes `frame_period_ms`, with which it runs a game engine's synchronization
context; the lines `pause` and `resume` control that. For any other line that is not JSON, it prints
`{"event": "rejected", "id": 0}`. Its callback throws after an update that has `throw_exception`,
and after a topic's message with that text.
From the line `block` to `unblock`, `OnOutcome` prints `{"event": "blocked"}` and blocks.
"""

import json
import os
import queue
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from websockets.sync.server import ServerConnection, serve

TIMEOUT_S = 60
SDK_DIRECTORY = Path(__file__).resolve().parent.parent
DRIVER_DIRECTORY = SDK_DIRECTORY / "conformance/drivers"
TARGET_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", SDK_DIRECTORY.parent / "target"))
DRIVER_COMMANDS: dict[str, list[str | Path]] = {
    "rust": [TARGET_DIRECTORY / "debug/examples/conformance"],
    "typescript": ["node", "--experimental-websocket", DRIVER_DIRECTORY / "driver.mjs"],
    "python": [sys.executable, DRIVER_DIRECTORY / "driver.py"],
    "csharp": ["dotnet", TARGET_DIRECTORY / "sdk/csharp/Driver.dll"],
    "c": [TARGET_DIRECTORY / "sdk/driver"],
}


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"the condition was false for {TIMEOUT_S} s"
        time.sleep(0.02)


def start_mock_gateway(
    handler: Callable[[ServerConnection], None], cleanup: ExitStack, **options: Any
) -> str:
    address: dict[str, Any] = {} if "sock" in options else {"host": "127.0.0.1", "port": 0}
    server = cleanup.enter_context(serve(handler, **address, **options))
    threading.Thread(target=server.serve_forever).start()
    return f"ws://127.0.0.1:{server.socket.getsockname()[1]}"


class Cluster:
    """A cluster of local processes, whose crashed nodes stay down."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory

    @contextmanager
    def run_nodes(self, *settings: str) -> Iterator[None]:
        workload = SDK_DIRECTORY / "conformance/world.toml"
        overrides = [f"--set={setting}" for setting in settings]
        try:
            self.run_command("up", f"--workload={workload}", "--detach", "--no-restart", *overrides)
            self.gateways: list[str] = self.get_status()["gateways"]
            self._unused_characters = self._list_characters()
            yield
        finally:
            self.kill_nodes(*(node["name"] for node in self.get_status()["nodes"] if node["up"]))

    def run_command(self, *arguments: str) -> str:
        command = [f"{TARGET_DIRECTORY}/debug/worldcut", f"--dir={self._directory}", *arguments]
        return subprocess.check_output(command, text=True, timeout=TIMEOUT_S)

    def get_status(self) -> Any:
        return json.loads(self.run_command("status", "--json"))

    def find_largest_server(self) -> str:
        """A restarted server has no shards, and losing it would cause no rollback."""
        nodes = self.get_status()["nodes"]
        return str(max(nodes, key=lambda node: node.get("object_count") or 0)["name"])

    def create_snapshot(self) -> int:
        return int(json.loads(self.run_command("snapshot", "create", "--json"))["id"])

    def take_character(self) -> str:
        """Returns a character that no other test uses."""
        return self._unused_characters.pop()

    def issue_token(self, actor: str) -> str:
        return self.run_command("token", f"--actor={actor}").strip()

    def start_nodes(self) -> None:
        """Starts the nodes that are down, and waits until the world takes actions."""
        self.run_command("up", "--detach", "--no-restart")

    def kill_nodes(self, *names: str) -> None:
        for pid in self._find_pids(names):
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not self._find_pids(names))

    @contextmanager
    def pause_nodes(self, *names: str) -> Iterator[None]:
        pids = self._find_pids(names)
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    @contextmanager
    def pause_snapshots(self) -> Iterator[None]:
        """Pauses every store, so that actions get results but do not become durable."""
        while True:
            wait_until(self._are_shards_settled)
            with self.pause_nodes("store-0", "store-1", "store-2"):
                if self._are_shards_settled():
                    yield
                    return

    def _are_shards_settled(self) -> bool:
        """A shard that moves to an empty server, or lacks cold rows, needs the stores to run."""
        status = self.get_status()
        probations = " ".join(text for text in status["warnings"] if "on probation" in text)
        return all(
            (node.get("shard_count") or node["name"] in probations)
            and not node.get("nonresident_object_count")
            for node in status["nodes"]
            if node["role"] == "server" and node["up"]
        )

    def _find_pids(self, names: Sequence[str]) -> list[int]:
        nodes = self.get_status()["nodes"]
        return [node["pid"] for node in nodes if node["name"] in names and node.get("pid")]

    def _list_characters(self) -> list[str]:
        export = self.run_command("snapshot", "export", str(self.create_snapshot()), "--no-payload")
        records = map(json.loads, export.splitlines())
        return [record["id"] for record in records if record.get("kind") == "character"]


class Driver:
    """One client of one SDK."""

    def __init__(self, language: str, config: dict[str, Any]) -> None:
        command = [*DRIVER_COMMANDS[language], json.dumps(config)]
        pipe = subprocess.PIPE
        self._process = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)
        self._lines: queue.Queue[str] = queue.Queue()
        self._action_count = 0
        self._events: list[dict[str, Any]] = []
        threading.Thread(target=self._read_lines, daemon=True).start()

    def _read_lines(self) -> None:
        assert self._process.stdout
        for line in self._process.stdout:
            self._lines.put(line)

    @contextmanager
    def suspend_past_silence_timeout(self) -> Iterator[None]:
        """Runs the block while the process is stopped, and resumes the process 2.5 s later."""
        # The client starts its timer meanwhile.
        time.sleep(0.1)
        self.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        yield
        time.sleep(2.5)
        self.send_signal(signal.SIGCONT)

    def kill_process(self) -> None:
        self._process.kill()
        self._process.wait()

    def send_signal(self, signal_number: int) -> None:
        self._process.send_signal(signal_number)

    def close_input(self, timeout_s: float) -> None:
        """Makes the driver close its client, and waits until it exits."""
        assert self._process.stdin
        self._process.stdin.close()
        self._process.wait(timeout_s)

    def submit_action(self, **action: object) -> int:
        return self.submit_line(json.dumps(action))

    def submit_line(self, line: str) -> int:
        print(line, file=self._process.stdin, flush=True)
        self._action_count += 1
        return self._action_count - 1

    def wait_for_event(self, event: str, **fields: object) -> dict[str, Any]:
        """Takes the oldest event that has these fields."""
        expected = {"event": event, **fields}.items()
        deadline = time.monotonic() + TIMEOUT_S
        index = 0
        while True:
            if index == len(self._events):
                line = self._lines.get(timeout=max(0, deadline - time.monotonic()))
                self._events.append(json.loads(line))
            if expected <= self._events[index].items():
                return self._events.pop(index)
            index += 1

    def has_preceded_last_event(self, event: str, **fields: object) -> bool:
        """Returns whether `wait_for_event` has skipped an event with these fields."""
        return any({"event": event, **fields}.items() <= it.items() for it in self._events)

    def count_events(self, event: str) -> int:
        """Counts the events that have arrived and have not been taken."""
        while not self._lines.empty():
            self._events.append(json.loads(self._lines.get()))
        return sum(it["event"] == event for it in self._events)

    def read_stream(self, event_count: int) -> list[tuple[int, str, int | None]]:
        """Takes the next events of the outcome stream."""
        events = [self.wait_for_event("stream") for _ in range(event_count)]
        return [(it["action_id"], it["status"], it["restored"]) for it in events]

    def wait_for_result(self, action_id: int) -> Any:
        return self.wait_for_event("result", id=action_id)["result"]

    def wait_for_status(self, action_id: int) -> str:
        return str(self.wait_for_event("outcome", id=action_id)["status"])

    def inspect_gold(self) -> int:
        outcome = self.wait_for_event("outcome", id=self.submit_action(kind="inspect"))
        assert outcome["status"] == "durable", self._events
        assert outcome["result"]["error"] is None
        return int(outcome["result"]["value"]["gold"])
