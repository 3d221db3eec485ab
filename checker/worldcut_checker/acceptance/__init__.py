"""Directed tests of the external interface, written as an outside user would, without faults."""

from ..cluster import WORKLOAD_PATH, Cluster, build_overrides
from ..runs import own_cluster, record_failure
from . import bad_input, commands, game, protocol, quarantine
from .world import World

# No background load, so that only a test's own actions change the world.
QUIET_OPTIONS = build_overrides(
    {"load.simulation_messages_per_s": 0, "load.migrations_per_min": 0, "load.spawns_per_s": 0}
)
WORLD_TESTS = [
    commands.check_listings,
    commands.check_snapshot_commands,
    commands.check_migration,
    game.check_transfers,
    game.check_trades,
    game.check_shops_and_containers,
    game.check_move,
    protocol.check_pipelining,
    protocol.check_minimal_reconnect,
    protocol.check_replaced_connections,
    protocol.check_evicted_session,
    bad_input.check_tokens,
    bad_input.check_frames,
    bad_input.check_actions,
    bad_input.check_commands,
    protocol.check_restore_without_resume,
    commands.check_automatic_restart,
]
# Each of these starts a cluster of its own.
LIFECYCLE_TESTS = [
    commands.check_foreground_commands,
    commands.check_init,
    commands.check_bench,
    bad_input.check_configuration,
    quarantine.check_hung_system,
]


async def run_acceptance(cluster: Cluster) -> None:
    async with own_cluster(cluster), record_failure(cluster, "interface", "the cluster starts"):
        await cluster.run_command("up", "--workload", WORKLOAD_PATH, "--detach", *QUIET_OPTIONS)
        status = await cluster.get_status()
        world = World(cluster, await cluster.export_new_snapshot())
        commands.check_first_status(world, status)
        for test in WORLD_TESTS:
            async with record_failure(cluster, "interface", test.__name__):
                await test(world)
            world.close_connections()
        await cluster.export_new_snapshot()
    for lifecycle_test in LIFECYCLE_TESTS:
        name = lifecycle_test.__name__
        other = Cluster(cluster.binary, cluster.directory.with_name(name), cluster.history)
        async with own_cluster(other), record_failure(other, "interface", name):
            await lifecycle_test(other)
