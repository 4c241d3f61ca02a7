"""CPU time, writes and memory of a real node, summed over its supervisor, server and trainer.

python benchmarks/node_resources.py [--labels-per-round 100] [--rounds 256] [--round-seconds 1]
python benchmarks/node_resources.py --cnn --peers 2 --round-seconds 10 --rounds 32 --interval 8

The node has four small sensors, two tasks and 1,000 samples, or with `--cnn` a ResNet-10 of 4.9M parameters and 600
frames. Only the measured node gets new labels. Bytes a day are for rounds of 10 s, on the disk of TMPDIR.
"""

import argparse
import os
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import psutil
from latency_study.nodes import SENSORS, TASKS, NodeProcess, find_free_port

from sheafmesh.config import EncoderDefinition, FleetDefinition, NodeConfig, Peer
from sheafmesh.mesh.identity import Authority
from sheafmesh.runtime.client import NodeRequestError
from sheafmesh.storage.types import SampleBatch
from sheafmesh.testbed import scenes

ROUNDS_PER_DAY, POLLS_PER_ROUND, PARAMETER_COUNT = 8640, 10, 100_000
FRAME_SHAPE, BEAM_COUNT = (45, 80, 3), 32


def render_samples(options, site, row_count, rng):
    if not options.cnn:
        return scenes.render_samples(site, SENSORS, TASKS, row_count, rng)
    frames, beams = rng.integers(0, 128, (row_count, *FRAME_SHAPE), np.uint8), rng.integers(BEAM_COUNT, size=row_count)
    for frame, beam in zip(frames, beams, strict=True):
        frame[20:30, 2 * beam : 2 * beam + 8] = 255
    return SampleBatch({"camera": frames}, {"beam": np.eye(BEAM_COUNT, dtype=np.float32)[beams]})


def create_nodes(directory, options, sites, rng):
    authority = Authority.generate()
    cnn = EncoderDefinition(input_shape=FRAME_SHAPE, factory="latency_study.resnet10:ResNet10", normalization="auto")
    fleet = FleetDefinition(
        name="resources",
        authority_key=authority.public_key,
        epoch_unix_seconds=time.time(),
        round_seconds=options.round_seconds,
        budget_bytes=160_000 if options.cnn else 32_000,
        encoders={"camera": cnn} if options.cnn else scenes.build_encoder_definitions(PARAMETER_COUNT),
    )
    peers = [Peer(id=f"node-{index}", address=f"127.0.0.1:{find_free_port()}") for index in range(len(sites))]
    for peer, site in zip(peers, sites, strict=True):
        samples = render_samples(options, site, 600 if options.cnn else 1000, rng)
        config = NodeConfig(
            id=peer.id,
            fleet=fleet,
            sensors=tuple(samples.inputs),
            tasks=tuple(samples.labels),
            peers=tuple(other for other in peers if other != peer),
            listen_address=peer.address,
            http_address=peer.address,
            data_directory=str(directory / peer.id / "data"),
        )
        yield NodeProcess(config, authority.issue_identity(peer.id), samples, os.sched_getaffinity(0))


def read_totals(processes):
    """Return the CPU seconds and the bytes written."""
    return sum(np.array([sum(item.cpu_times()[:2]), item.io_counters().write_bytes]) for item in processes)


def read_memory_mib(processes):
    """Return the summed RSS, the summed PSS, and the largest RSS."""
    sizes = np.array([(info.rss, info.pss) for info in map(psutil.Process.memory_full_info, processes)])
    return np.append(sizes.sum(axis=0), sizes.max()) // 2**20


def count_commits(node):
    return node.client.get_status()["counters"].get("commits", 0)


def measure_node(node, options, site, rng):
    """A round ends with a commit, so a late node still gets `labels_per_round` for each."""
    root = psutil.Process(node.process.pid)
    processes, initial_count = [root, *root.children()], count_commits(node)
    inputs = {sensor: rows[:1] for sensor, rows in node.samples.inputs.items()}
    for last_round in range(options.interval, options.rounds + 1, options.interval):
        start_totals, peak_mib = read_totals(processes), 0
        for round_number in range(last_round - options.interval, last_round):
            for poll in range(POLLS_PER_ROUND):
                time.sleep(options.round_seconds / (2 * POLLS_PER_ROUND))
                if row_count := options.labels_per_round // POLLS_PER_ROUND:
                    sample_ids = [f"stream-{round_number:07}{poll}-{row:04}" for row in range(row_count)]
                    node.client.add_samples(sample_ids, render_samples(options, site, row_count, rng))
                if options.cnn or poll == 0:
                    with suppress(NodeRequestError):
                        node.client.predict("beam", inputs)
                    peak_mib = np.maximum(peak_mib, read_memory_mib(processes))
            while count_commits(node) <= initial_count + round_number:
                time.sleep(options.round_seconds / 4)
        cpu_seconds, written_bytes = (read_totals(processes) - start_totals) / options.interval
        counters = node.client.get_status()["counters"]
        print(
            f"to round {last_round}: {cpu_seconds:.3f} CPU s, {written_bytes * ROUNDS_PER_DAY / 1e9:.2f} GB a day;",
            "peak MiB: RSS {}, PSS {}, largest RSS {};".format(*peak_mib),
            f"{counters.get('commits')} commits, {counters.get('late_rounds', 0)} late",
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cnn", action="store_true")
    parser.add_argument("--peers", type=int, default=1)
    parser.add_argument("--labels-per-round", type=int, default=0, help=f"in {POLLS_PER_ROUND} requests")
    parser.add_argument("--rounds", type=int, default=256)
    parser.add_argument("--interval", type=int, default=64, help="rounds for each line of output")
    parser.add_argument("--round-seconds", type=float, default=1)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    import_paths = [os.environ.get("PYTHONPATH"), str(Path(__file__).resolve().parent)]
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, import_paths))
    rng, names = np.random.default_rng(options.seed), list(map(str, range(1 + options.peers)))
    sites = scenes.draw_sites(options.seed, "area", rng.random((len(names), 2)), 0.03, 1, names)
    with tempfile.TemporaryDirectory() as directory, ExitStack() as cleanup:
        nodes = list(create_nodes(Path(directory), options, sites, rng))
        for node in nodes:
            node.start_process()
            cleanup.callback(node.kill_process)
        nodes[0].wait_until_ready()
        measure_node(nodes[0], options, sites[0], rng)


if __name__ == "__main__":
    main()
