"""The JSON shapes of the external interface. Further fields are always allowed."""

from types import NoneType
from typing import Any

from ..history import Json
from .report import Report

# A shape is a type, a set of allowed strings, a list of one shape, or a dictionary of shapes.
# `int` stands for an integer that is not negative, and `float` for any number.
GOODS = {"gold": int, "items": [str]}
FRAMES: dict[str, Json] = {
    "sync": {"generation": int, "next_seq": int, "actor": str, "resume": str},
    "result": {"seq": int, "epoch": int, "ok": bool},
    "durable": {"snapshot": int, "seqs": [int]},
    "update": {"generation": int},
    "changes": {"id": int},
    "error": {
        "code": {"unauthorized", "malformed", "overloaded", "session_expired", "replaced"},
        "message": str,
    },
}
FAILED_RESULT = {"error": {"code": str, "message": str}}
# The value of a successful action, by its kind.
VALUES: dict[str, Any] = {
    **dict.fromkeys(["give", "trade_cancel", "deposit", "withdraw", "loot", "consume"], GOODS),
    **{kind: {"amount": int} for kind in ("pay", "steal")},
    **{kind: {"item": str, "price": int} for kind in ("buy", "sell")},
    "inspect": GOODS,
    "trade_offer": {"offer": str},
    "trade_accept": {"paid": GOODS, "received": GOODS},
    "move": {"x": float, "y": float},
    **dict.fromkeys(["publish", "say", "set_quote"], NoneType),
    "read_events": {"events": [{"id": str, "epoch": int, "value": {"number": int}}]},
}
RECORDS: dict[str, Json] = {
    "object": {"id": str, "kind": str, "server": str, "migrating": bool, **GOODS},
    "message": {"to": str, **GOODS},
    "ledger": dict.fromkeys(
        [
            *("gold_minted", "gold_destroyed", "items_minted", "items_destroyed"),
            *("objects_created", "objects_destroyed"),
        ],
        int,
    ),
}
STATUS = {
    "state": {"starting", "running", "recovering", "blocked"},
    "generation": int,
    "newest_complete_snapshot": int,
    "gateways": [str],
    "dashboard": str,
    "nodes": [
        {
            "name": str,
            "role": {"manager", "server", "store", "gateway"},
            "machine": str,
            "up": bool,
            "data_directory": str,
        }
    ],
}
ROLES: dict[str, Json] = {
    "manager": {"leader": bool},
    "server": {"object_count": int, "max_tick_gap_ms": float},
}
LATENCY = dict.fromkeys(["p50", "p99", "max", "worst_window_p99"], float)
BENCH_REPORT = {
    "valid": bool,
    "violations": [object],
    "durable_latency_ms": LATENCY,
    "result_latency_ms": LATENCY,
    "windows": [{"start_s": float, "durable_p99_ms": float, "has_rollback": bool}],
    "tick_gap_ms": {"p99": float, "max": float},
    "actions": dict.fromkeys(["scheduled", "durable", "succeeded", "lost", "overloaded"], int),
    "events": [
        {
            "kind": str,
            "target": str,
            **dict.fromkeys(["resume_ms", "durable_resume_ms", "lost_play_ms"], float),
        }
    ],
    **dict.fromkeys(["snapshots_completed", "rollbacks", "rss_bytes", "live_bytes"], int),
    **dict.fromkeys(["archive_bytes", "archive_write_bytes_per_s", "cpu_cores"], float),
    **dict.fromkeys(["min_ticks_per_s", "cross_server_messages_per_s"], float),
    "migrations_per_min": float,
}


def has_shape(value: Any, shape: Any) -> bool:
    if isinstance(shape, dict):
        return isinstance(value, dict) and all(
            key in value and has_shape(value[key], inner) for key, inner in shape.items()
        )
    if isinstance(shape, list):
        return isinstance(value, list) and all(has_shape(item, shape[0]) for item in value)
    if isinstance(shape, set):
        return isinstance(value, str) and value in shape
    if shape is int:
        return type(value) is int and value >= 0
    if shape is float:
        return type(value) in (int, float)
    return isinstance(value, shape)


def check_shape(value: Any, shape: Any, subject: str, report: Report) -> bool:
    return has_shape(value, shape) or report.require(
        False, "interface", f"{subject} has the wrong shape: {str(value)[:300]}"
    )


def check_frame_shape(frame: Json, report: Report) -> bool:
    shape = FRAMES.get(frame["type"], {})
    if frame["type"] == "result":
        shape = shape | ({"value": object} if frame.get("ok") else FAILED_RESULT)
    return check_shape(frame, shape, "a frame", report)
