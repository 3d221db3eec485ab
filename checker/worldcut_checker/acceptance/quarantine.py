"""Game code that hangs must be quarantined, so that recovery does not repeat it forever."""

from ..client import open_client
from ..cluster import WORKLOAD_PATH, Cluster, build_overrides, wait_until

# With one zone, one system uses all of `tick_cpu_ms`, which exceeds 3/4 of `failure.timeout_ms`.
OVERRIDES = {
    "cluster.machines": 1,
    "cluster.servers": 1,
    "cluster.shards_per_server": 1,
    "failure.timeout_ms": 1000,
    "load.simulation_messages_per_s": 0,
    "load.migrations_per_min": 0,
}
HANGING_LOAD = {"tick_cpu_ms": 1000}


async def check_hung_system(cluster: Cluster) -> None:
    options = build_overrides(OVERRIDES)
    await cluster.run_command("up", "--detach", "--workload", WORKLOAD_PATH, *options)
    await cluster.get_status()
    async with open_client(cluster, "0", "--operator") as operator:
        await operator.send_action({"kind": "set_load", "load": HANGING_LOAD})

        async def is_quarantined() -> bool:
            status = await cluster.get_status()
            return status["state"] == "running" and "quarantined" in str(status["warnings"])

        await wait_until("the world runs, and `status` names a quarantine", is_quarantined)
    generation = (await cluster.get_status())["generation"]
    # The rollback may have undone the first action.
    async with open_client(cluster, "0", "--operator") as operator:
        await operator.get_value("set_load", load=HANGING_LOAD)
        first_tick = (await operator.get_value("get_counters", shard=0))["tick"]

        async def has_ticked() -> bool:
            counters = await operator.get_value("get_counters", shard=0)
            return bool(counters["tick"] > first_tick + 5)

        await wait_until("the zone has ticked five times", has_ticked)
        await operator.wait_until_durable()
    observed = (await cluster.get_status())["generation"]
    cluster.history.record_observation("P6", "generation after quarantine", observed, [generation])
