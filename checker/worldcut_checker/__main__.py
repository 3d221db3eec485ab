"""The command line: record a history and check it, or check one that was recorded earlier."""

import argparse
import asyncio
import json
import signal
import sys
import tempfile
from pathlib import Path
from random import Random

from .acceptance import run_acceptance
from .checks import check_history
from .cluster import Cluster
from .faults import (
    FAULTS,
    GAME_FAULTS,
    HOST_FAULTS,
    OVERLAP_FAULTS,
    PATCH_FAULTS,
    ROUTER_FAULTS,
    SATURATION_FAULTS,
)
from .history import History
from .hosts import HostCluster, enter_namespaces
from .runs import COMPONENT_OPTIONS, run_attached, run_faults
from .tls import enable_tls
from .upgrade import run_upgrade

MAX_PRINTED_VIOLATIONS = 20
FAULT_TABLES = {
    "faults": FAULTS,
    "overlaps": OVERLAP_FAULTS,
    "hosts": HOST_FAULTS,
    "game": GAME_FAULTS,
    "patches": PATCH_FAULTS,
    "routers": ROUTER_FAULTS,
    "saturation": SATURATION_FAULTS,
}


def parse_part(text: str) -> slice:
    number, count = map(int, text.split("/"))
    if not 1 <= number <= count:
        raise argparse.ArgumentTypeError(f"expected K/N with K from 1 to N, received {text}")
    return slice(number - 1, None, count)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="worldcut_checker", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    faults = commands.add_parser("faults", help="inject faults into a new local cluster")
    commands.add_parser("overlaps", help="the same, with commands during several faults")
    commands.add_parser("hosts", help="the same, with a network namespace for each machine")
    commands.add_parser("game", help="the same, for the handlers of the checker-game binary")
    commands.add_parser("patches", help="the same, during live patches of that binary")
    commands.add_parser("routers", help="the same, for a cluster with several routers")
    commands.add_parser("saturation", help="the same, with every node on one core")
    for name, table in FAULT_TABLES.items():
        command = commands.choices[name]
        command.add_argument("--faults", nargs="+", choices=table, default=[*table], metavar="NAME")
        command.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
        command.add_argument(
            "--part",
            type=parse_part,
            default=slice(None),
            metavar="K/N",
            help="inject only every Nth fault, from the Kth on",
        )
    faults.add_argument("--tls", action="store_true", help="serve only wss:// and https://")
    upgrade = commands.add_parser("upgrade", help="continue a cluster of an earlier release")
    upgrade.add_argument("--earlier-binary", type=Path, required=True)
    upgrade.add_argument(
        "--changed-game-types",
        action="store_true",
        help="the earlier game has other stored types, so a killed cluster may refuse the binary",
    )
    acceptance = commands.add_parser("acceptance", help="test commands, sessions and bad input")
    attach = commands.add_parser("attach", help="load a running cluster that has no other players")
    attach.add_argument("--dir", type=Path, required=True, help="a copy of its cluster directory")
    attach.add_argument("--duration-s", type=float, default=60)
    offline = commands.add_parser("offline", help="check a recorded history again")
    offline.add_argument("output", type=Path)
    for command in (*map(commands.choices.__getitem__, FAULT_TABLES), upgrade, acceptance, attach):
        command.add_argument("--binary", type=Path, required=True, help="the worldcut executable")
        command.add_argument("--output", type=Path, help="a new directory for the history")
        command.add_argument("--seed", type=int, default=1)
    for command in commands.choices.values():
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
    cluster_type = HostCluster if arguments.command == "hosts" else Cluster
    cluster = cluster_type(arguments.binary.resolve(), cluster_directory.resolve(), history)
    try:
        if table := FAULT_TABLES.get(arguments.command):
            names = Random(arguments.seed).sample(arguments.faults, len(arguments.faults))
            options = [word for override in arguments.set for word in ("--set", override)]
            if getattr(arguments, "tls", False):
                options += enable_tls(cluster)
            faults = [(name, table[name]) for name in names[arguments.part]]
            await run_faults(cluster, arguments.seed, faults, COMPONENT_OPTIONS + options)
        elif arguments.command == "upgrade":
            earlier_binary = arguments.earlier_binary.resolve()
            await run_upgrade(cluster, arguments.seed, earlier_binary, arguments.changed_game_types)
        elif arguments.command == "attach":
            await run_attached(cluster, arguments.seed, arguments.duration_s)
        else:
            await run_acceptance(cluster)
    finally:
        history.close()


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "hosts":
        enter_namespaces()
    directory = (arguments.output or Path(tempfile.mkdtemp(prefix="worldcut-checker-"))).resolve()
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
