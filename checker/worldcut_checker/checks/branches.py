"""The tree of histories that restores create."""

import math
from dataclasses import dataclass, field

from ..history import Json


@dataclass
class Branch:
    """The world from the baseline, or from one restore, until the next restore."""

    # The snapshot that it continues.
    origin_id: int
    # Its lowest snapshot id and generation.
    first_id: int
    first_generation: float


@dataclass
class BranchTree:
    """A branch is named by its index, which is the number of restores before it."""

    branches: list[Branch] = field(default_factory=list)

    def find_by_generation(self, generation: int) -> int:
        return sum(branch.first_generation <= generation for branch in self.branches) - 1

    def find_by_snapshot(self, snapshot_id: int) -> int:
        return sum(branch.first_id <= snapshot_id for branch in self.branches) - 1

    def contains_epoch(self, index: int, epoch: int) -> bool:
        """Returns whether branch `index` has the actions that became durable in `epoch`."""
        source_index, last_epoch = self.find_by_snapshot(epoch), epoch
        while index > source_index:
            last_epoch = self.branches[index].origin_id
            index = min(index - 1, self.find_by_snapshot(last_epoch))
        return index == source_index and epoch <= last_epoch


def build_branch_tree(events: list[Json]) -> BranchTree:
    frames = [(event["time"], event["frame"]) for event in events if event["event"] == "receive"]
    syncs = [(time, frame) for time, frame in frames if frame.get("type") == "sync"]

    def find_restored_generation(start_time: float) -> float:
        old = max((s.get("generation", 0) for time, s in syncs if time < start_time), default=0)
        generations = (sync.get("generation", 0) for _, sync in syncs if "restored" in sync)
        return float(min((new for new in generations if new > old), default=math.inf))

    tree, fault_start_time = BranchTree(), 0.0
    for event in events:
        if event["event"] == "fault_start":
            fault_start_time = event["time"]
        elif event["event"] == "baseline":
            tree.branches.append(Branch(event["snapshot"], event["snapshot"], 0))
        elif event["event"] == "restore":
            generation = find_restored_generation(fault_start_time)
            tree.branches.append(Branch(event["snapshot"], event["first_id"], generation))
        elif event.get("arguments", [])[:2] == ["snapshot", "restore"] and event.get("output"):
            # A rollback may come before the first snapshot, or before the first client connects.
            first = event["output"]
            generation = find_restored_generation(event["start_time"])
            generation = min(generation, first.get("generation", math.inf))
            tree.branches.append(Branch(int(event["arguments"][2]), first["id"], generation))
    return tree
