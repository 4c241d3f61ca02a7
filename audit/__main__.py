"""Record a history of a fleet under faults and load, and check it against audit/promises.md."""

import argparse
import signal
import sys
from pathlib import Path

from audit.checks import run_checks
from audit.history import load_history

EXAMPLE_COUNT = 5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="deploy a fleet, apply faults, record a history and check it")
    changes = commands.add_parser("changes", help="as run, with faults during pins, deletions and rollouts")
    operate = commands.add_parser("operate", help="as run, with feedback, manifests and kills of single processes")
    for command in (run, changes, operate):
        command.add_argument("--round-seconds", type=float, default=1.25, help="raise it on a slow or busy machine")
    rollout = commands.add_parser("rollout", help="as run, on recordings, with faults during a rollout")
    rollout.add_argument("dataset", type=Path, help="a directory with model.toml and sites/NAME/{train,test}.npz")
    rollout.add_argument("--sensor", default="camera")
    rollout.add_argument("--round-seconds", type=float, default=3.0)
    prepare = commands.add_parser("prepare", help="enroll a fleet for `shard` on several machines")
    prepare.add_argument("fleet_directory", type=Path)
    prepare.add_argument("--hosts", required=True, help="the machines' names or addresses, separated by commas")
    prepare.add_argument("--round-seconds", type=float, default=2.0)
    prepare.add_argument("--delay-seconds", type=float, default=60.0, help="until the fleet's round 0")
    shard = commands.add_parser("shard", help="as changes, for one machine's nodes; repeat it after a power loss")
    shard.add_argument("fleet_directory", type=Path, help="a copy of what `prepare` wrote")
    shard.add_argument("--host-index", type=int, required=True)
    attach = commands.add_parser("attach", help="record a history against a running cluster and check it")
    attach.add_argument("cluster_directory", type=Path, help="the cluster's --output")
    attach.add_argument("--last-round", type=int, required=True, help="at least 30 s before the cluster's end")
    for command in (run, changes, operate, rollout, shard, attach):
        command.add_argument("--output", type=Path, required=True, help="the directory for the history")
        command.add_argument("--seed", type=int, default=0)
    check = commands.add_parser("check", help="check the recorded histories of one fleet")
    check.add_argument("directories", type=Path, nargs="+")
    arguments = parser.parse_args()
    if arguments.command in ("run", "changes", "operate", "rollout") and arguments.output.exists():
        parser.error(f"--output {arguments.output} already exists")
    return arguments


def report_history(directories: list[Path]) -> int:
    """Print each check's verdict, and return the exit status."""
    history = load_history(directories)
    if not history.get_records("fleet"):
        print(f"No history in {', '.join(map(str, directories))}", file=sys.stderr)
        return 2
    results = run_checks(history)
    for name, result in results.items():
        verdict = "FAILED" if result.violations else "passed" if result.observation_count else "NOT OBSERVED"
        print(f"{name:22} {verdict:12} {len(result.violations)} violations in {result.observation_count} observations")
        for message in result.violations[:EXAMPLE_COUNT] + result.notes:
            print(f"    {message}")
    return 0 if all(result.observation_count and not result.violations for result in results.values()) else 1


def run_command() -> int:
    arguments = parse_arguments()
    if arguments.command == "check":
        return report_history(arguments.directories)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Unwind, so that no node outlives the audit.
    if arguments.command in ("prepare", "shard"):
        from audit.shard import prepare_fleet, run_shard

        directory = arguments.fleet_directory.resolve()
        if arguments.command == "prepare":
            prepare_fleet(directory, arguments.hosts.split(","), arguments.round_seconds, arguments.delay_seconds)
            return 0
        run_shard(directory, arguments.host_index, arguments.output.resolve(), arguments.seed)
    elif arguments.command != "attach":
        from audit.changes import ChangeSchedule  # Imports PyTorch, which the other commands do not need.
        from audit.fleet import Installation
        from audit.operate import CANARY_IDS, OperationSchedule
        from audit.recordings import load_installation
        from audit.rollout import RolloutSchedule
        from audit.schedule import Schedule, run_schedule

        mode, seed, installation = arguments.command, arguments.seed, Installation()
        if mode == "rollout":
            installation = load_installation(arguments.dataset.resolve(), arguments.sensor, seed)
        elif mode == "operate":
            installation = Installation(groups=dict.fromkeys(CANARY_IDS, "canary"))
        schedule_type = {
            "run": Schedule,
            "changes": ChangeSchedule,
            "operate": OperationSchedule,
            "rollout": RolloutSchedule,
        }[mode]
        run_schedule(schedule_type, mode, installation, arguments.output.resolve(), seed, arguments.round_seconds)
    else:
        from audit.attach import attach_to_cluster

        attach_to_cluster(arguments.cluster_directory, arguments.output, arguments.seed, arguments.last_round)
    return report_history([arguments.output])


if __name__ == "__main__":
    sys.exit(run_command())
