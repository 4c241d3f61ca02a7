"""Compare a ring of four small nodes with the same nodes without peers, by top-1 accuracy on synthetic data.

python -m benchmarks.small_fleets --seeds 101 102 103
"""

import os

from sheafmesh.threads import SINGLE_THREAD_ENVIRONMENT

os.environ.update(SINGLE_THREAD_ENVIRONMENT)

import argparse
import itertools
import multiprocessing

import numpy as np

from benchmarks.reading_privacy.capture import ROUND_SECONDS, VirtualMesh
from sheafmesh.config import EncoderDefinition, FleetDefinition, NodeConfig, Peer
from sheafmesh.mesh.identity import Authority
from sheafmesh.model.cnn import IMAGE_FACTORY
from sheafmesh.model.predictor import Predictor
from sheafmesh.storage.types import SampleBatch

ENCODERS = {
    "features": EncoderDefinition(input_shape=(256,)),
    "image": EncoderDefinition(input_shape=(32, 32, 3), factory=IMAGE_FACTORY),
    "position": EncoderDefinition(input_shape=(2,)),
}
BEAM_COUNT = 8
FLEET_SIZE = 4
SCORED_ROUNDS = (15, 30, 60)
TEST_SAMPLE_COUNT = 500


def draw_samples(sensor: str, row_count: int, seed: int, stream: int) -> SampleBatch:
    """Return readings of a random point in the unit square, whose first coordinate gives the beam."""
    rng = np.random.default_rng([seed, stream])
    readings = points = rng.uniform(size=(row_count, 2))
    if sensor == "image":
        offsets = np.mgrid[:32, :32] - (points[:, ::-1] * (16, 28) + (8, 2))[..., None, None]
        spots = 120 * np.exp(-np.square(offsets).sum(axis=1) / 18)
        readings = rng.normal(90, 12, (row_count, 32, 32, 3)) + spots[..., None]
    elif sensor == "features":
        frequencies = np.random.default_rng(seed).normal(0, 3, (3, 256))
        readings = np.sin(points @ frequencies[:2] + frequencies[2]) + rng.normal(0, 0.6, (row_count, 256))
    beams = np.eye(BEAM_COUNT, dtype=np.float32)[(points[:, 0] * BEAM_COUNT).astype(int)]
    return SampleBatch({sensor: readings.astype(np.float32)}, {"beam": beams})


def run_fleet(sensor: str, sample_count: int, seed: int, has_peers: bool) -> list[float]:
    """Return the nodes' mean top-1 accuracy, in percent, at each of `SCORED_ROUNDS`."""
    authority, names = Authority(bytes(32)), [f"n{index}" for index in range(FLEET_SIZE)]
    fleet = FleetDefinition(
        name="small", authority_key=authority.public_key, epoch_unix_seconds=0, encoders={sensor: ENCODERS[sensor]}
    )
    configs = {}
    for index, name in enumerate(names):
        peer_ids = (names[index - 1], names[(index + 1) % FLEET_SIZE]) if has_peers else ()
        peers = tuple(Peer(id=peer_id, address=f"{peer_id}.invalid:1") for peer_id in peer_ids)
        configs[name] = NodeConfig(
            id=name, fleet=fleet, sensors=(sensor,), tasks=("beam",), beam_count=BEAM_COUNT, peers=peers
        )
    mesh, test_samples = (
        VirtualMesh(configs, authority, seed),
        draw_samples(sensor, TEST_SAMPLE_COUNT, seed, FLEET_SIZE),
    )
    for index, name in enumerate(names):
        mesh.start_node(name, draw_samples(sensor, sample_count, seed, index))
    predictor, expected, scores = Predictor(configs["n0"]), test_samples.labels["beam"].argmax(axis=1), []
    for round_number in SCORED_ROUNDS:
        mesh.run_until(round_number * ROUND_SECONDS)
        outputs = [predictor.predict(node.served.model, "beam", test_samples.inputs) for node in mesh.nodes.values()]
        scores.append(100 * float(np.mean(np.argmax(outputs, axis=2) == expected)))
    return scores


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--sensors", nargs="+", choices=ENCODERS, default=list(ENCODERS))
    parser.add_argument("--sample-counts", nargs="+", type=int, default=[5, 18, 30, 40, 70])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument("--workers", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    print(f"sensor, samples, and the accuracy at rounds {SCORED_ROUNDS} without peers and in the mesh")
    with multiprocessing.get_context("fork").Pool(arguments.workers) as pool:
        jobs = {
            case: pool.starmap_async(run_fleet, itertools.product(case[:1], case[1:], arguments.seeds, (False, True)))
            for case in itertools.product(arguments.sensors, arguments.sample_counts)
        }
        for case, job in jobs.items():
            print(*case, *np.reshape(job.get(), (len(arguments.seeds), 2, -1)).mean(axis=0).round(1), flush=True)
