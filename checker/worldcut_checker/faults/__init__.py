"""The fault scenarios. Each runs under load, and the nemesis repairs what it leaves broken."""

from . import (
    damage,
    handlers,
    hosts,
    intervals,
    network,
    operations,
    outbox,
    overlaps,
    overload,
    patches,
    processes,
    reads,
    recoveries,
    repairs,
    restores,
    storage,
    subscriptions,
    zones,
)

FAULTS = {
    name: fault
    for module in (
        processes,
        damage,
        storage,
        network,
        operations,
        repairs,
        zones,
        overload,
        reads,
        intervals,
        subscriptions,
    )
    for name, fault in module.FAULTS.items()
}
OVERLAP_FAULTS = overlaps.FAULTS | recoveries.FAULTS | reads.OVERLAP_FAULTS
HOST_FAULTS = hosts.FAULTS | restores.FAULTS
GAME_FAULTS = handlers.FAULTS | outbox.FAULTS
SATURATION_FAULTS = overload.SATURATION_FAULTS
PATCH_FAULTS = patches.FAULTS
ROUTER_FAULTS = network.ROUTER_FAULTS
