"""The rules for chat lines."""

from unittest.mock import Mock

import pytest

from worldcut_checker.watcher import CHAT, Watcher


@pytest.mark.parametrize(
    ("generation", "stream", "seq", "expected"),
    [
        (1, "7", 1, ["a line has two numbers"]),
        (1, "8", 0, ["a line has two numbers"]),
        (2, "7", 0, ["a line is repeated"]),
        (2, "8", 0, []),
    ],
)
def test_a_line_returns_only_in_a_new_generation(
    generation: int, stream: str, seq: int, expected: list[str]
) -> None:
    history = Mock()
    watcher = Watcher(history, {})
    frame = {"type": "changes", "id": CHAT, "stream": "7", "seq": 0, "messages": [{"text": "1"}]}
    watcher.list_subscriptions(1)
    watcher.handle_frame(frame)
    watcher.list_subscriptions(generation)
    watcher.handle_frame(frame | {"stream": stream, "seq": seq})
    assert [call.args[1] for call in history.record_observation.call_args_list] == expected
