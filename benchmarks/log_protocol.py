"""Measure the log engine's network protocol on a scenario, with training replaced by random updates.

    python -m benchmarks.log_protocol scenarios/city-1000.toml --rounds 30 --workers 8
    python -m benchmarks.log_protocol scenarios/city-12000.toml --engine-only --node-count 3000 --partition west 10 24

Each log has a row for every `--interval` rounds, and at the end one for the rounds before, during and after the first
partition. The figures are those of the branch that most holders follow:

    steps, step_seconds            its entries with a contribution, and the time for each
    factor_bytes, bytes_per_round  of a step's factor, and of all factors in a round
    contributors, least            of the average step, and of the step with the fewest
    members, members_counted       the holders that sent a sum for the average entry, and the fraction in its step
    counted, surveyed              the fractions of the cohort's weight in a step, and of the holders in its survey
    slot_seconds                   by which the sequencer expects most sums
    lag_seconds                    until 50, 90 and 99% of the holders had a head
    terms, snapshots               its entries that start a term, and its snapshot entries
    agreed                         the fraction of the holders whose chains are at most two entries behind it

The fleet's row has the bytes that the mean node and the 99th percentile send in a round, and the nodes' counters.
`--count-messages` adds the bytes and the number of each kind of message, for the mean node and for the mean busy one.
The bytes of `datagram` are its headers.
`heal_rounds` is the time until 99% of the holders in the partition's area agree, or serve identical weights.

`--engine-only` is several times faster; see `protocol_model/host.py`. `--constant FLOOD.batch_size=99` replaces a value
of `sync/log/parameters.py`. With `--saturation`, 16 nodes share a core, on which each datagram takes that long.
"""

import argparse
import contextlib
import gc
import logging
import tempfile
from dataclasses import replace
from pathlib import Path
from unittest import mock

import numpy as np

from benchmarks.protocol_model.host import EngineHost, create_projection
from benchmarks.protocol_model.numerics import replace_numerics
from benchmarks.protocol_model.recording import Recorder
from benchmarks.protocol_model.report import Report
from benchmarks.protocol_model.saturation import share_cores
from benchmarks.protocol_model.scenarios import build_scenario, require_snapshots
from sheafmesh.mesh import transfer
from sheafmesh.model.state import EncoderUpdate, ModelState, TrainingResult, UpdateResult
from sheafmesh.node.checkpoint import PRIVATE_RECORD
from sheafmesh.node.exchange import Exchange
from sheafmesh.node.learner import JobResult
from sheafmesh.node.saved_model import encode_arrays
from sheafmesh.sync.log import parameters
from sheafmesh.tasks.registry import get_tasks
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.simulator.host import Host
from sheafmesh.testbed.simulator.simulation import Simulation
from sheafmesh.testbed.simulator.workers import run_shards

LABEL_COUNT = 1000


class RandomLearner:
    """Returns random deltas, and projections that use the sheaf's whole budget."""

    def __init__(self, config, private, sheaf_state, seed, *_):
        self._rng = np.random.default_rng(seed)
        self._budget_bytes = config.fleet.budget_bytes
        self._heads = {  # A node without heads serves no model.
            name: np.zeros(task.compute_targets(np.eye(1, task.label_size, dtype="f4")).size, np.float32)
            for name, task in get_tasks(config).items()
        }

    def run_update_job(self, get_plan):
        if (plan := get_plan()) is None:
            return UpdateResult()
        deltas = {
            sensor: self._rng.random(len(plan.encoders[sensor]), np.float32) * 1e-3 for sensor in plan.last_updates
        }
        updates = {sensor: replace(update, delta=deltas[sensor]) for sensor, update in plan.last_updates.items()}
        return UpdateResult(updates, plan.entry_hashes)

    def run_round(self, job):
        encoders = job.get_encoders()
        updates = {
            sensor: EncoderUpdate((self._rng.random(len(weights), np.float32) - 0.5) * 1e-3, LABEL_COUNT)
            for sensor, weights in encoders.items()
        }
        projections = dict.fromkeys(job.link_secrets, create_projection(self._budget_bytes, len(job.link_secrets)))
        training = TrainingResult(ModelState(encoders, self._heads), updates, None)
        return JobResult(job.round, training, {PRIVATE_RECORD: encode_arrays(self._heads)}, projections, {})


def replace_learner(stack):
    """Let whole nodes run with `RandomLearner`."""
    stack.enter_context(mock.patch("sheafmesh.node.core.Learner", RandomLearner))
    stack.enter_context(mock.patch("sheafmesh.node.exchange.validate_message", len))


def replace_training(stack, counts):
    """Let whole nodes run with `RandomLearner` and without samples, and add their counters to `counts`."""
    replace_learner(stack)
    stack.enter_context(mock.patch.object(Exchange, "count_event", lambda exchange, name: counts.update([name])))
    stack.enter_context(mock.patch.object(Host, "_ingest_samples", lambda *_: None))


def get_engine(host):
    return host.engine if isinstance(host, EngineHost) else host.node and host.node._engine


def set_constant(assignment):
    name, _, value = assignment.partition("=")
    group_name, _, field_name = name.partition(".")
    group = getattr(transfer if group_name == "TRANSFER" else parameters, group_name)
    object.__setattr__(group, field_name, type(getattr(group, field_name))(value))


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--rounds", type=int, default=0)
    parser.add_argument("--interval", type=int, default=5)
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--constant", action="append", default=[])
    parser.add_argument("--engine-only", action="store_true")
    parser.add_argument("--count-messages", action="store_true", help="messages by kind; needs --engine-only")
    parser.add_argument("--privacy", action="store_true", help="privacy budgets decide the cohort, as in a real fleet")
    parser.add_argument("--list-entries", action="store_true", help="prints every entry at the end")
    parser.add_argument("--node-count", type=int, help="scales every group")
    parser.add_argument("--large-model", action="store_true", help="5M parameters and 160,000 bytes per round")
    parser.add_argument("--job-seconds", nargs=2, type=float, metavar=("LEAST", "GREATEST"), help="of each node")
    parser.add_argument("--saturation", nargs=2, type=float, metavar=("DATAGRAM_SECONDS", "FIRST_ROUND"))
    parser.add_argument("--partition", nargs=3, metavar=("AREA", "FIRST_ROUND", "LAST_ROUND"))
    parser.add_argument("--power-cut", nargs=4, metavar=("AREA", "FIRST_ROUND", "LAST_ROUND", "FRACTION"))
    parser.add_argument("--snapshot-index", type=int, help="a holder of another branch needs this entry's snapshot")
    parser.add_argument("--record-directory", type=Path, help="keeps each round's records in this new directory")
    arguments = parser.parse_args()
    if arguments.saturation and not (arguments.engine_only and arguments.workers == 1):
        parser.error("--saturation needs --engine-only and --workers 1")
    return arguments


def main():
    arguments = parse_arguments()
    logging.disable(logging.WARNING)
    gc.set_threshold(100_000)  # Nearly all objects are freed by their reference counts.
    for assignment in arguments.constant:
        set_constant(assignment)
    scenario = build_scenario(arguments)
    deployment = Deployment(scenario, ["encoder.sync=log", *["encoder.privacy=off"] * (not arguments.privacy)])
    with contextlib.ExitStack() as stack:
        if directory := arguments.record_directory:
            directory.mkdir(parents=True)
        else:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        recorder, report = (
            Recorder(directory, deployment.city, get_engine),
            Report(directory, scenario, arguments.interval),
        )
        if arguments.engine_only:
            replace_numerics(stack)
            stack.enter_context(mock.patch("sheafmesh.testbed.simulator.simulation.Host", EngineHost))
            stack.enter_context(mock.patch.object(EngineHost, "counts_messages", arguments.count_messages))
        else:
            replace_training(stack, recorder.counts)
        recorder.count_members(stack)
        if arguments.saturation:
            share_cores(stack, arguments.saturation[0] / scenario.round_seconds, arguments.saturation[1])
        if arguments.snapshot_index:
            require_snapshots(stack, arguments.snapshot_index)

        def open_shard(node_indices):
            return contextlib.nullcontext(Simulation(deployment, recorder, node_indices))

        run_shards(deployment.city, arguments.workers, open_shard, report.add_round)
        if arguments.list_entries:
            report.print_entries()
        report.print_summary()


if __name__ == "__main__":
    main()
