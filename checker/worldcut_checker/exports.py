"""Reduces the records of `snapshot export` to what is compared."""

import hashlib
import json

from .history import Json

# The reference game's bulk component, whose size changes only with the action `rewrite`.
PAYLOAD_TAG = 41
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
    return record | {"payload": {"size": size, "digest": hash_value(rows)}}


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
