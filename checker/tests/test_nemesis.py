"""Which warnings keep a cluster from counting as healthy."""

from worldcut_checker.nemesis import list_fault_warnings


def test_only_a_server_that_has_evicted_most_objects_may_exceed_its_limit() -> None:
    counts = {"server-1": 275, "server-10": 145}
    nodes = [
        {"name": name, "object_count": 290, "nonresident_object_count": count}
        | {"resident_bytes": 132_000}
        for name, count in counts.items()
    ]
    warnings = [f"{name} exceeds server.max_resident_bytes with rows" for name in counts]
    warnings.append("server-1 cannot take shards")
    status = {"nodes": [*nodes, {"name": "store-0"}], "warnings": warnings}
    assert list_fault_warnings(status) == warnings[1:]


def test_an_excess_beyond_the_rows_that_cannot_be_evicted_is_not_excused() -> None:
    node = {"name": "server-1", "object_count": 290, "nonresident_object_count": 275}
    warnings = ["server-1 exceeds server.max_resident_bytes with rows"]
    status = {"nodes": [node | {"resident_bytes": 180_000}], "warnings": warnings}
    assert list_fault_warnings(status) == warnings
