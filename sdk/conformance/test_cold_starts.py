"""What the outcome stream of an evicted session reports after a cold start from old disks."""

import shutil
import signal
from contextlib import ExitStack
from pathlib import Path

from harness import DRIVER_COMMANDS, Cluster
from test_sdks import Player


def test_only_the_actions_that_old_disks_lack_are_revoked(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path / "cluster")
    data_directory, old_directory = tmp_path / "cluster/data", tmp_path / "old"
    disk_nodes = [f"{role}-{index}" for role in ("manager", "store") for index in range(3)]
    with cluster.run_nodes(), ExitStack() as cleanup:
        players = [Player(cluster, language, cleanup) for language in [*DRIVER_COMMANDS] * 2]
        drivers = [player.start_driver(resubmit_lost=True) for player in players]
        late_drivers = drivers[: len(DRIVER_COMMANDS)]
        for driver in drivers:
            driver.inspect_gold()
        with cluster.pause_nodes(*disk_nodes):
            for name in disk_nodes:
                shutil.copytree(data_directory / name, old_directory / name)
        for driver in drivers:
            if driver in late_drivers:
                driver.inspect_gold()
            driver.send_signal(signal.SIGSTOP)
        cluster.kill_nodes(*(node["name"] for node in cluster.get_status()["nodes"]))
        for name in disk_nodes:
            shutil.rmtree(data_directory / name)
            shutil.move(old_directory / name, data_directory / name)
        cluster.start_nodes()
        for player in players:
            player.evict_sessions()
        # The servers close the last of those connections meanwhile.
        cluster.create_snapshot()

        for driver in drivers:
            driver.send_signal(signal.SIGCONT)
            # The first may be sent on the connection from before the cold start.
            driver.wait_for_status(driver.submit_action(kind="inspect"))
            last_id = driver.submit_action(kind="inspect")
            driver.wait_for_event("stream", action_id=last_id, status="durable")
            events = driver.read_stream(driver.count_events("stream"))
            statuses = {action_id: status for action_id, status, _ in events}
            assert statuses[0] == "durable"
            assert (statuses[1] == "revoked") == (driver in late_drivers)
