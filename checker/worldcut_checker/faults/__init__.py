"""The fault scenarios. Each runs under load, and the nemesis repairs what it leaves broken."""

from . import damage, hosts, network, operations, overload, processes, storage, zones

FAULTS = {
    name: fault
    for module in (processes, damage, storage, network, operations, zones, overload)
    for name, fault in module.FAULTS.items()
}
HOST_FAULTS = hosts.FAULTS
