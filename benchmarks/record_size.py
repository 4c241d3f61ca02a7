"""The size of a large cluster's record and the time to check it, from made-up observations at realistic rates.

    python benchmarks/record_size.py scenarios/city-12000.toml OUTPUT_DIRECTORY

No node runs. Bytes, scores and probe outputs are random, which is the worst case for compression.
"""

import time
from pathlib import Path

import msgspec
import numpy as np
import typer

from sheafmesh.node.status import NodeStatus
from sheafmesh.storage.types import AppliedUpdate
from sheafmesh.sync.engine import EncoderStatus
from sheafmesh.testbed.checkers.run import Run
from sheafmesh.testbed.cluster.shard import MAX_SLICE_NODE_COUNT, assign_hosts
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.record.format import Manifest, NodeScore, write_manifest
from sheafmesh.testbed.record.probes import summarize_outputs
from sheafmesh.testbed.record.recorder import Recorder
from sheafmesh.testbed.record.schedule import Schedule
from sheafmesh.testbed.report.build import build_report
from sheafmesh.testbed.report.page import render_page
from sheafmesh.testbed.report.scores import build_score_sets
from sheafmesh.testbed.scenario import load_scenario

DELIVERY_PROBABILITY = 0.95
APPLY_PROBABILITY = 0.8


def build_status(node_id, round_number, held_out_score):
    return NodeStatus(
        id=node_id,
        round=round_number,
        is_ready=True,
        is_clock_confirmed=True,
        sensors=(),
        tasks=(),
        sample_count=0,
        held_out_score=held_out_score,
        budget_bytes=0,
        window_bytes=0,
        links=(),
        encoders={"radar": EncoderStatus(is_in_sync=True)},
        refusals={},
        counters={"trained_rounds": round_number, "commits": round_number},
    )


def record_slice(deployment, schedule, directory, nodes):
    """Write the four parts of one slice, as its emulator, supervisor, load generator and scorer would."""
    rng, ids = np.random.default_rng(nodes[0].index), deployment.node_ids
    emulator, supervisor, load, scorer = recorders = [Recorder(directory, ids) for _ in range(4)]
    for node in nodes:
        supervisor.record_process_event(node.id, -1.5, "start")
    for number in range(deployment.scenario.round_count):
        for node in nodes:
            emulator.record_sent(node.id, number, int(rng.integers(8_000, 31_000)))
            for peer in deployment.city.get_neighbors(node.index, number):
                if rng.random() < DELIVERY_PROBABILITY:
                    emulator.record_delivery(node.id, ids[peer], number)
                if rng.random() < APPLY_PROBABILITY:
                    supervisor.record_applied_updates(node.id, number, [AppliedUpdate(ids[peer], "", number, number)])
            supervisor.record_status(node.id, number, build_status(node.id, number, rng.uniform(40, 90)), number)
            supervisor.record_acknowledged_samples(
                node.id, number, deployment.samples.get_sample_range(node.index, number)
            )
            request_count = rng.poisson(node.group.request_rate_hz * deployment.scenario.round_seconds)
            for due_time in number + rng.random(request_count):
                load.record_request(node.id, due_time, rng.lognormal(0.5, 0.6), number, due_time)
        if number + 1 in schedule.probed_rounds:
            record_models(deployment, schedule, scorer, nodes, number + 1, rng)
        for recorder in recorders:
            recorder.flush()
    for recorder in recorders:
        recorder.close()


def record_models(deployment, schedule, recorder, nodes, round_number, rng):
    for sensor, group in sorted({(sensor, node.group.name) for node in nodes for sensor in node.sensors}):
        copies = [rng.normal(size=(64, deployment.fleet.embedding_size))]
        recorder.block.probes.append(summarize_outputs(round_number, sensor, group, copies, len(deployment.node_ids)))
    if round_number in schedule.scored_rounds:
        scored = [node.index for node in nodes if node.index in schedule.scored_weights]
        recorder.block.scores += [NodeScore(round_number, index, {"points": rng.uniform(60, 90)}) for index in scored]


def measure_record(scenario_path: Path, output_directory: Path, host_count: int = 50, round_count: int = 150):
    scenario = msgspec.structs.replace(load_scenario(scenario_path), round_count=round_count)
    deployment = Deployment(scenario)
    schedule, hosts = Schedule(deployment), assign_hosts(deployment.city, host_count)
    directories = [output_directory / f"host{index}" for index in range(host_count)]
    manifest = Manifest(
        name="random data", mode="cluster", scenario=msgspec.to_builtins(scenario), shard_count=host_count
    )
    for index, directory in enumerate(directories):
        write_manifest(directory, msgspec.structs.replace(manifest, shard_index=index))
        nodes = [node for node in deployment.city.nodes if hosts[node.index] == index]
        slice_count = -(-len(nodes) // MAX_SLICE_NODE_COUNT)
        for rank in range(slice_count):
            record_slice(deployment, schedule, directory, nodes[rank::slice_count])
    print(f"record: {sum(path.stat().st_size for path in output_directory.glob('*/record/*')) / 1e6:.1f} MB")

    start_seconds = time.perf_counter()
    run = Run(directories)
    scores = {"local": {"points": 50.0}, "central": {"points": 80.0}}
    references = {round_count: dict.fromkeys(schedule.scored_weights, scores)}
    page = render_page(run, build_report(run, references), build_score_sets(run, references))
    (output_directory / "report.html").write_text(page, encoding="utf-8")
    print(f"merge, checks and page: {time.perf_counter() - start_seconds:.0f} s; page: {len(page) / 1e6:.1f} MB")


if __name__ == "__main__":
    typer.run(measure_record)
