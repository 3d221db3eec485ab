"""The command line: record a history and check it, or check one that was recorded earlier."""

import argparse
import asyncio
import json
import signal
import sys
import tempfile
from pathlib import Path

from .acceptance import run_acceptance
from .checks import check_history
from .cluster import Cluster
from .faults import FAULTS
from .history import History
from .runs import run_attached, run_faults

MAX_PRINTED_VIOLATIONS = 20


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="worldcut_checker", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    faults = commands.add_parser("faults", help="inject faults into a new local cluster")
    faults.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS), metavar="NAME")
    acceptance = commands.add_parser("acceptance", help="test commands, sessions and bad input")
    attach = commands.add_parser("attach", help="load a running cluster that has no other players")
    attach.add_argument("--dir", type=Path, required=True, help="a copy of its cluster directory")
    attach.add_argument("--duration-s", type=float, default=60)
    offline = commands.add_parser("offline", help="check a recorded history again")
    offline.add_argument("output", type=Path)
    for command in (faults, acceptance, attach):
        command.add_argument("--binary", type=Path, required=True, help="the worldcut executable")
        command.add_argument("--output", type=Path, help="a new directory for the history")
        command.add_argument("--seed", type=int, default=1)
    for command in (faults, acceptance, attach, offline):
        command.add_argument(
            "--max-tick-gap-ms", type=float, default=100, help="the limit of P4; inf to ignore it"
        )
    return parser.parse_args()


async def record_history(arguments: argparse.Namespace, directory: Path) -> None:
    # Like Ctrl-C, SIGTERM unwinds the run, which stops the cluster.
    task = asyncio.current_task()
    assert task
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    history = History(directory)
    cluster_directory = getattr(arguments, "dir", directory / "cluster")
    cluster = Cluster(arguments.binary.resolve(), cluster_directory.resolve(), history)
    try:
        if arguments.command == "faults":
            await run_faults(cluster, arguments.seed, arguments.faults)
        elif arguments.command == "attach":
            await run_attached(cluster, arguments.seed, arguments.duration_s)
        else:
            await run_acceptance(cluster)
    finally:
        history.close()


def main() -> int:
    arguments = parse_arguments()
    directory = arguments.output or Path(tempfile.mkdtemp(prefix="worldcut-checker-"))
    if arguments.command != "offline":
        asyncio.run(record_history(arguments, directory))
    report, costs = check_history(directory, arguments.max_tick_gap_ms)
    counts = dict(sorted(report.counts.items()))
    summary = {"violations": report.violations, "counts": counts, "faults": costs}
    (directory / "report.json").write_text(json.dumps(summary, indent=1))
    print(", ".join(f"{name}: {count}" for name, count in counts.items()))
    for promise, description in report.violations[:MAX_PRINTED_VIOLATIONS]:
        print(f"VIOLATION of {promise}: {description}")
    print(f"{len(report.violations)} violations in {directory}")
    return 1 if report.violations else 0


if __name__ == "__main__":
    sys.exit(main())
