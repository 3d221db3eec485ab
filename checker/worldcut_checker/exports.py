"""Reduces the records of `snapshot export` to what is compared."""

import base64
import hashlib
import json

from .history import Json

# The reference game's bulk component, whose size changes only with the action `rewrite`.
PAYLOAD_TAG = 41
# A character's small components. Each starts with three varints: a version, its experience and the
# number of rows. Row 0 has the sum of the others' experience.
SKILL_TAG = 42
# `server` is the shard's current owner. The first release did not export `escrow`, which is also
# part of `gold` and `items`.
IGNORED_FIELDS = {"server": None, "escrow": None}


def hash_value(value: object) -> str:
    return hashlib.blake2b(json.dumps(value, sort_keys=True).encode(), digest_size=8).hexdigest()


def hash_records(records: list[Json]) -> str:
    """Ignores their order."""
    return hash_value(sorted(hash_value(record | IGNORED_FIELDS) for record in records))


def summarize_payload(record: Json) -> Json:
    if "payload" not in record:
        return record
    rows = [row for row in record["payload"] if row["tag"] == PAYLOAD_TAG]
    size = sum(len(row["base64"]) for row in rows)
    skills = [row for row in record["payload"] if row["tag"] == SKILL_TAG]
    summary = {"size": size, "digest": hash_value(rows + skills)}
    return record | {"payload": summary | ({"skills": summarize_skills(skills)} if skills else {})}


def decode_varints(data: bytes) -> list[int]:
    values, value, shift = [], 0, 0
    for byte in data:
        value, shift = value | (byte & 0x7F) << shift, shift + 7
        if byte < 0x80:
            values.append(value)
            value, shift = 0, 0
    return values


def summarize_skills(rows: list[Json]) -> Json:
    fields = {int(row["key"]): decode_varints(base64.b64decode(row["base64"])) for row in rows}
    return {
        "count": len(fields),
        "expected_counts": sorted({row[2] for row in fields.values()}),
        "total": fields[0][1] if 0 in fields else None,
        "sum": sum(row[1] for key, row in fields.items() if key != 0),
    }


def list_different_objects(first: list[Json], second: list[Json]) -> list[str]:
    """Returns the ids of the game's objects whose existence, assets or payload differ."""
    indexes = [
        {
            record["id"]: (record["gold"], sorted(record["items"]), record["payload"])
            for record in records
            if record["type"] == "object" and record["kind"] != "zone"
        }
        for records in (first, second)
    ]
    ids = indexes[0].keys() | indexes[1].keys()
    return sorted(id_ for id_ in ids if indexes[0].get(id_) != indexes[1].get(id_))
