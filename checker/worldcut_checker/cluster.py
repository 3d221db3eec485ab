"""Runs the `worldcut` command line, and records each command in the history."""

import asyncio
import json
import os
import ssl
import tomllib
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import HTTPSHandler, ProxyHandler, Request, build_opener

from .exports import hash_records, summarize_payload
from .history import History, Json, get_export_path

WORKLOAD_PATH = Path(__file__).parent.parent / "workload.toml"
# The liveness bound of every command and every recovery. It is not a speed target.
TIMEOUT_S = 60.0


class RunError(Exception):
    """The cluster failed to do something that the rest of the run depends on."""


class CommandError(RunError):
    """A command exited with an error, as opposed to not exiting."""


@dataclass
class CommandResult:
    exit_status: int
    stdout: str
    stderr: str


async def wait_until(description: str, is_true: Callable[[], Awaitable[bool]]) -> None:
    try:
        async with asyncio.timeout(TIMEOUT_S):
            while not await is_true():
                await asyncio.sleep(0.1)
    except TimeoutError:
        raise RunError(f"timed out after {TIMEOUT_S} s waiting until {description}") from None


class Cluster:
    def __init__(self, binary: Path, directory: Path, history: History) -> None:
        self.binary = binary
        self.directory = directory
        self.history = history
        self.gateway_urls: list[str] = []
        # Trusts the certificate of gateways and managers, if they have one.
        self.tls_context: ssl.SSLContext | None = None
        self.created_snapshot_ids: list[int] = []

    def build_command_line(self, words: list[str]) -> list[str]:
        return [str(self.binary), *words, "--dir", str(self.directory)]

    async def start_command(self, *arguments: object) -> asyncio.subprocess.Process:
        return await asyncio.create_subprocess_exec(
            *self.build_command_line([str(argument) for argument in arguments]),
            # A backtrace of a handler's panic would stop the tick thread for over 100 ms.
            env=os.environ | {"RUST_BACKTRACE": "0"},
            stdin=asyncio.subprocess.DEVNULL,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.PIPE,
        )

    async def try_command(self, *arguments: object) -> CommandResult:
        words = [str(argument) for argument in arguments]
        start_time = self.history.get_time()
        self.history.record_event("command_start", arguments=words)
        process = await self.start_command(*words)
        try:
            async with asyncio.timeout(TIMEOUT_S):
                stdout, stderr = await process.communicate()
        except TimeoutError:
            raise RunError(f"`{' '.join(words)}` did not exit in {TIMEOUT_S} s") from None
        finally:
            if process.returncode is None:
                process.kill()
                await process.communicate()
        result = CommandResult(await process.wait(), stdout.decode(), stderr.decode())
        has_json = "--json" in words and result.stdout
        self.history.record_event(
            "command",
            arguments=words,
            start_time=start_time,
            exit_status=result.exit_status,
            output=parse_output(result.stdout) if has_json else None,
            stderr=result.stderr,
        )
        return result

    async def run_command(self, *arguments: object) -> str:
        result = await self.try_command(*arguments)
        if result.exit_status != 0:
            command = " ".join(map(str, arguments))
            cause = result.stderr.strip()
            raise CommandError(f"`{command}` exited with {result.exit_status}: {cause}")
        return result.stdout

    async def query_json(self, *arguments: object) -> Any:
        return parse_output(await self.run_command(*arguments, "--json"))

    async def create_world(self, options: list[str]) -> None:
        """Starts a new cluster with fault hooks. Its nodes stay down when they exit."""
        self.enable_fault_hooks()
        arguments = ("--detach", "--no-restart", "--workload", WORKLOAD_PATH)
        await self.run_command("up", *arguments, *options)

    def enable_fault_hooks(self) -> None:
        (self.directory / "run").mkdir(parents=True, exist_ok=True)
        (self.directory / "run" / "fault-hooks").touch()

    async def start_missing_nodes(self) -> None:
        await self.run_command("up", "--detach", "--no-restart")

    def read_voter_count(self) -> int:
        settings = tomllib.loads((self.directory / "worldcut.toml").read_text())
        return int(settings["manager"]["voter_count"])

    def fetch_http_status(self, url: str, headers: Mapping[str, str] | None = None) -> int:
        handlers = (ProxyHandler({}), HTTPSHandler(context=self.tls_context))
        request = Request(url, headers=dict(headers or {}))
        try:
            with build_opener(*handlers).open(request, timeout=TIMEOUT_S) as response:
                return int(response.status)
        except HTTPError as error:
            return error.code

    async def get_status(self) -> Json:
        status: Json = await self.query_json("status")
        self.gateway_urls = status["gateways"]
        return status

    async def list_nodes(self, **fields: object) -> list[Json]:
        """Returns the nodes of `status` that have all of `fields`."""
        nodes = (await self.get_status())["nodes"]
        return [node for node in nodes if fields.items() <= node.items()]

    async def wait_for_state(self, state: str) -> None:
        async def has_state() -> bool:
            return bool((await self.get_status())["state"] == state)

        await wait_until(f"the state is {state}", has_state)

    async def issue_token(self, actor: str, *options: str) -> str:
        return (await self.run_command("token", "--actor", actor, *options)).strip()

    async def create_snapshot(self, *options: str) -> int:
        snapshot_id = int((await self.query_json("snapshot", "create", *options))["id"])
        self.created_snapshot_ids.append(snapshot_id)
        return snapshot_id

    async def read_records(self, snapshot_id: int, *options: str) -> list[Json]:
        text = await self.run_command("snapshot", "export", snapshot_id, *options)
        return [json.loads(line) for line in text.splitlines()]

    async def export_snapshot(self, snapshot_id: int) -> list[Json]:
        """Adds a snapshot to the history, with a summary in place of each payload."""
        records = await self.read_records(snapshot_id)
        self.history.record_event("export", snapshot=snapshot_id, digest=hash_records(records))
        records = [summarize_payload(record) for record in records]
        text = "".join(json.dumps(record) + "\n" for record in records)
        get_export_path(self.history.directory, snapshot_id).write_text(text)
        return records

    async def export_new_snapshot(self) -> list[Json]:
        return await self.export_snapshot(await self.create_snapshot())


def build_overrides(values: Mapping[str, object]) -> list[str]:
    return [word for key, value in values.items() for word in ("--set", f"{key}={value}")]


def parse_output(stdout: str) -> Any:
    """Parses one JSON document, or the last line of a command that prints others before it."""
    try:
        return json.loads(stdout)
    except ValueError:
        return json.loads(stdout.splitlines()[-1])


def list_object_ids(records: list[Json], *kinds: str) -> list[str]:
    return [record["id"] for record in records if record.get("kind") in kinds]
