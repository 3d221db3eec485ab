"""Decodes a gateway's JSON at any nesting depth."""

import json
import re
from typing import Any

# A bracket, a string or another scalar. Commas and colons match nothing.
TOKEN_PATTERN = re.compile(r'[][{}]|"(?:[^"\\]++|\\.)*+"|[^][{}",:\s]+')


def decode_json(text: str) -> Any:
    try:
        return json.loads(text)
    except RecursionError:
        return _decode_iteratively(text)


def _decode_iteratively(text: str) -> Any:
    """`text` must be valid JSON."""
    # The items of each open container. An object's keys and values alternate.
    stack: list[list[Any]] = [[]]
    for match in TOKEN_PATTERN.finditer(text):
        token = match.group()
        if token in ("[", "{"):
            stack.append([])
        elif token in ("]", "}"):
            items = stack.pop()
            value = items if token == "]" else dict(zip(items[::2], items[1::2], strict=True))
            stack[-1].append(value)
        else:
            stack[-1].append(json.loads(token))
    [[root]] = stack
    return root
