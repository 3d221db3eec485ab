"""Every SDK has the timeouts of `timeouts/vectors.json`. The Rust SDK runs them in a unit test.

A vector is a list of calls on a new `Timeouts`. A step has the call's arguments, and in `expected`
its return value, with durations in milliseconds.
"""

import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import SDK_DIRECTORY, TARGET_DIRECTORY
from worldcut._timeouts import Timeouts

VECTOR_PATH = SDK_DIRECTORY / "conformance/timeouts/vectors.json"
VECTORS = json.loads(VECTOR_PATH.read_text())
RUNNER_COMMANDS: dict[str, list[str | Path]] = {
    "typescript": ["node", VECTOR_PATH.with_name("runner.mjs"), VECTOR_PATH],
    "csharp": ["dotnet", TARGET_DIRECTORY / "sdk/csharp/Runner.dll", VECTOR_PATH],
}


def run_python_steps() -> Iterator[object]:
    for vector in VECTORS:
        timeouts = Timeouts(vector["silence_timeout_ms"] / 1_000)
        for step in vector["steps"]:
            arguments = [step["now_ms"] / 1_000] if "now_ms" in step else []
            arguments += [step["kind"], step.get("byte_count", 0)] if "kind" in step else []
            value = getattr(timeouts, step["call"])(*arguments)
            yield round(value * 1_000) if isinstance(value, float) else value


@pytest.mark.parametrize("language", ["python", *RUNNER_COMMANDS])
def test_timeouts_match_the_shared_vectors(language: str) -> None:
    if language == "python":
        values = run_python_steps()
    else:
        values = map(json.loads, subprocess.check_output(RUNNER_COMMANDS[language]).splitlines())
    for vector in VECTORS:
        for index, step in enumerate(vector["steps"]):
            assert next(values) == step.get("expected"), f"step {index} of {vector['name']!r}"
