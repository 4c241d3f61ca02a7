"""Measure the log engine's network protocol on a scenario, with training replaced by random updates of weight 1.

    python -m benchmarks.log_protocol scenarios/city-1000.toml --rounds 30 --workers 8
    python -m benchmarks.log_protocol scenarios/city-12000.toml --engine-only --node-count 3000 --partition west 10 24

Each row covers `--interval` rounds. Per holder and round: `sent` contributions were made, `counted` reached an entry
(the roofline is 1), `late` were moved to a later entry's basis, `expired` were dropped as stale or off the branch, and
`lost` were bound to a link that failed.
`--constant FLOOD.batch_size=99` replaces a value of `sync/log/parameters.py`.
`led` is the share of holders that follow the sequencer with the most followers, and `agreed` that of all holders
within three entries of the largest branch. `--engine-only` is several times faster; see `protocol_model/host.py`.
"""

import argparse
import contextlib
import gc
import json
import os
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np

from benchmarks.protocol_model.heals import build_scenario, count_agreeing_holders, require_snapshots
from benchmarks.protocol_model.host import EngineHost, create_projection
from benchmarks.protocol_model.numerics import replace_numerics
from sheafmesh.mesh import transfer
from sheafmesh.mesh.wire import IP_UDP_HEADER_BYTES
from sheafmesh.model.state import EncoderUpdate, ModelState, TrainingResult
from sheafmesh.node.exchange import Exchange
from sheafmesh.node.learner import JobResult
from sheafmesh.sync.log import parameters
from sheafmesh.sync.log.builder import EntryBuilder
from sheafmesh.sync.log.sums import Accumulator
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.simulator.host import Host
from sheafmesh.testbed.simulator.observer import Observer
from sheafmesh.testbed.simulator.simulation import Simulation
from sheafmesh.testbed.simulator.workers import run_shards

LABEL_COUNT = 1000


class RandomLearner:
    """Returns random deltas, and projections that use the sheaf's whole budget."""

    def __init__(self, config, private, sheaf_state, seed, scheduler, live_score_record, held_out_record):
        self._rng = np.random.default_rng(seed)
        self._budget_bytes = config.fleet.budget_bytes

    def run_round(self, job):
        encoders, label_count = job.get_encoders(), LABEL_COUNT
        updates = {
            sensor: EncoderUpdate((self._rng.random(len(weights), np.float32) - 0.5) * 1e-3, label_count)
            for sensor, weights in encoders.items()
        }
        projections = dict.fromkeys(job.link_secrets, create_projection(self._budget_bytes, len(job.link_secrets)))
        return JobResult(job.round, TrainingResult(ModelState(encoders, {}), updates, None), {}, projections, {})


class Totals(Observer):
    """One shard's counts, which it appends to a file at the end of each round."""

    def __init__(self, directory):
        self.counts = Counter()
        self._directory = directory

    def observe_datagram(self, sender, receiver, data, time, is_delivered):
        self.counts["bytes"] += len(data) + IP_UDP_HEADER_BYTES

    def observe_round(self, round_number, hosts):
        for status in filter(None, (host.get_status() for host in hosts)):
            self.counts["nodes"] += 1
            for sensor, encoder in status.encoders.items():
                self.counts[f"followers/{round_number}/{sensor}/{encoder.sequencer}"] += 1
                self.counts[f"served/{round_number}/{sensor}/{encoder.entry_hash}"] += 1
                self.counts.update(holders=1, depth=encoder.depth, in_sync=encoder.is_in_sync)
        with (self._directory / str(os.getpid())).open("a") as file:
            print(json.dumps(self.counts), file=file)
        self.counts.clear()
        gc.freeze()  # Each full collection would otherwise visit all nodes' objects.


def install_probes(stack, counts):
    """Wrap the methods through which every contribution and entry passes."""

    def wrap_method(owner, name, probe):
        method = getattr(owner, name)
        stack.enter_context(mock.patch.object(owner, name, lambda *arguments: probe(method, *arguments)))

    def add_part(method, accumulator, part):
        counts["sent" if part.encoded is None else "received"] += part.weight
        return method(accumulator, part)

    def discard_unusable(method, accumulator, *arguments):
        weight, result = accumulator.get_weight(), method(accumulator, *arguments)
        counts["expired"] += weight - accumulator.get_weight()
        return result

    def convert_part(method, accumulator, part, entry):
        counts["late"] += part.weight * (part.entry.hash != entry.hash)
        return method(accumulator, part, entry)

    def take_sum(method, accumulator, *arguments):
        body = method(accumulator, *arguments)
        counts["bound"] += body.weight if body else 0
        return body

    def build_entry(method, *arguments):
        entry = method(*arguments)
        fields = entry.fields
        counts.update(entries=1, counted=fields.weight, snapshots=entry.is_snapshot)
        counts.update(factor=fields.weight * len(fields.factor), path_delay=fields.weight * fields.mean_path_delay)
        counts[f"parent/{entry.hash.hex()}/{fields.parent.hex()}"] = 1
        return entry

    wrap_method(Accumulator, "add_part", add_part)
    wrap_method(Accumulator, "discard_unusable", discard_unusable)
    wrap_method(Accumulator, "_convert_part", convert_part)
    wrap_method(Accumulator, "take_sum", take_sum)
    wrap_method(EntryBuilder, "build_entry", build_entry)
    wrap_method(Exchange, "count_event", lambda method, exchange, name: counts.update([name]))
    stack.enter_context(mock.patch("sheafmesh.node.core.Learner", RandomLearner))
    stack.enter_context(mock.patch("sheafmesh.node.exchange.validate_message", len))
    stack.enter_context(mock.patch("sheafmesh.sync.log.contributor.weigh_update", lambda update: (update.delta, 1)))
    stack.enter_context(mock.patch.object(Host, "_ingest_samples", lambda *_: None))


class Report:
    """Prints a row for each `interval` rounds of the shards' files."""

    def __init__(self, directory, interval):
        self._directory, self._interval = directory, interval
        self._offsets, self._parents, self._start_seconds = Counter(), {}, time.monotonic()

    def print_row(self, end_round):
        if end_round % self._interval:
            return
        row, served = Counter(), defaultdict(dict)
        for path in self._directory.iterdir():
            lines = path.read_text().splitlines()
            for line in lines[self._offsets[path] :]:
                row.update(json.loads(line))
            self._offsets[path] = len(lines)
        for name, count in row.items():
            match name.split("/"):
                case "parent", entry_hash, parent_hash:
                    self._parents[entry_hash] = parent_hash
                case "served", round_number, sensor, entry_hash:
                    served[round_number][sensor, entry_hash] = count
        row["agreed"] = sum(count_agreeing_holders(counts, self._parents) for counts in served.values())
        if not end_round:
            return
        row["lost"] = row["bound"] - row["received"]
        weight = max(1, row["counted"])
        largest = Counter()
        for name, count in row.items():
            if name.startswith("followers/"):
                largest[name.rpartition("/")[0]] = max(count, largest[name.rpartition("/")[0]])
        row["led"] = largest.total()
        print(
            f"round {end_round:3}",
            *(
                f"{name} {row[name] / row['holders']:.2f}"
                for name in ("sent", "counted", "late", "expired", "lost", "in_sync", "led")
            ),
            f"agreed {row['agreed'] / row['holders']:.3f}",
            f"depth {row['depth'] / row['holders']:4.1f} path_delay {row['path_delay'] / weight / 1000:.2f}",
            f"factor {row['factor'] / weight:4.0f} bytes {row['bytes'] / row['nodes']:5.0f}",
            *(f"{name} {row[name]}" for name in ("entries", "snapshots", "elections", "handovers", "branch_switches")),
            f"seconds {time.monotonic() - self._start_seconds:.0f}",
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--rounds", type=int, default=0)
    parser.add_argument("--interval", type=int, default=5)
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--constant", action="append", default=[])
    parser.add_argument("--engine-only", action="store_true")
    parser.add_argument("--node-count", type=int, help="scales every group")
    parser.add_argument("--large-model", action="store_true", help="5M parameters and 160,000 bytes per round")
    parser.add_argument("--partition", nargs=3, metavar=("AREA", "FIRST_ROUND", "LAST_ROUND"))
    parser.add_argument(
        "--snapshot-index", type=int, help="a holder on another branch needs the snapshot at this entry"
    )
    arguments = parser.parse_args()
    for assignment in arguments.constant:
        name, _, value = assignment.partition("=")
        group_name, _, field_name = name.partition(".")
        group = getattr(transfer if group_name == "TRANSFER" else parameters, group_name)
        object.__setattr__(group, field_name, type(getattr(group, field_name))(value))
    scenario = build_scenario(arguments)
    round_count = arguments.rounds or scenario.round_count
    scenario = msgspec.structs.replace(scenario, round_count=round_count, expect=type(scenario.expect)())
    deployment = Deployment(scenario, ["encoder.sync=log", "encoder.privacy=off"])
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        totals = Totals(directory)
        install_probes(stack, totals.counts)
        if arguments.engine_only:
            replace_numerics(stack)
            stack.enter_context(mock.patch("sheafmesh.testbed.simulator.simulation.Host", EngineHost))
        if arguments.snapshot_index:
            require_snapshots(stack, arguments.snapshot_index)

        def open_shard(node_indices):
            return contextlib.nullcontext(Simulation(deployment, totals, node_indices))

        run_shards(deployment.city, arguments.workers, open_shard, Report(directory, arguments.interval).print_row)


if __name__ == "__main__":
    main()
