"""How six converged camera nodes follow a shift of their images, in lockstep. Five get new labels and one gets none.

    python -m benchmarks.datasets deepsense5-camera SOURCE_DIRECTORY CAMERA
    PYTHONPATH=CAMERA python -m benchmarks.input_shift CAMERA --shift night --seed 201

Scores are the percentage of picks within 1 dB of the best beam, as [mean of the five, the sixth]. `alignment` has the
scores before any new label, of each shift's requests as they are and aligned to the channel statistics of the day.
"""

import argparse
import json
import tempfile
from pathlib import Path

import numpy as np
import torch
from scipy.ndimage import gaussian_filter

from benchmarks import lockstep
from sheafmesh.allocator import configure_allocator
from sheafmesh.data import buffer
from sheafmesh.model.predictor import Predictor
from sheafmesh.storage.types import SampleBatch
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.scenario import load_scenario
from sheafmesh.testbed.simulator.simulation import Simulation

NODE_COUNT = 6
DAY_ROUND_COUNT = 40
NEW_LABEL_COUNT = 120
LABELS_PER_ROUND = 4
TEST_ROW_COUNT = 200
ALIGNMENT_WINDOW_ROWS = 32
SCENARIO = """dataset = "{}"
mean_degree = 3
round_count = 1000
[[group]]
name = "camera"
node_count = 6
sensor_sets = ["camera"]
sample_count_range = [0, 0]
"""


def add_glare(frames, rng):
    rows, columns = np.indices(frames.shape[1:3]) / np.reshape(frames.shape[1:3], (2, 1, 1))
    return frames + 220 * np.exp(-(np.square(rows - 0.2) + np.square(columns - 0.7)) / 0.08)[..., None]


SHIFTS = {
    "none": lambda frames, rng: frames,
    "night": lambda frames, rng: 0.25 * frames + rng.normal(0, 4, frames.shape),
    "fog": lambda frames, rng: 0.35 * frames + 130 + rng.normal(0, 4, frames.shape),
    "gamma": lambda frames, rng: 255 * (frames / 255) ** 2.5,
    "glare": add_glare,
    "blur": lambda frames, rng: gaussian_filter(frames, (0, 1.5, 1.5, 0)),
    "mixed": lambda frames, rng: frames * rng.choice([0.25, 1], (len(frames), 1, 1, 1)),
}


def shift_frames(frames, shift, rng):
    return np.rint(SHIFTS[shift](frames.astype(np.float32), rng)).clip(0, 255).astype(np.uint8)


def align_frames(frames, reference, window_rows):
    """Give each frame's last `window_rows` frames the mean and the deviation that each channel of `reference` has."""
    aligned, axes = np.empty(frames.shape), (0, 1, 2)
    mean, deviation = reference.mean(axes), reference.std(axes)
    for index, frame in enumerate(frames):
        window = frames[max(index + 1 - window_rows, 0) : index + 1]
        aligned[index] = (frame - window.mean(axes)) / window.std(axes) * deviation + mean
    return np.rint(aligned).clip(0, 255).astype(np.uint8)


def load_rows(path):
    """Return the frames, and the beam powers relative to the best."""
    with np.load(path) as arrays:
        is_valid = np.ptp(arrays["beam"], axis=1) > 0
        powers = arrays["beam"][is_valid]
        return arrays["camera"][is_valid], (powers / powers.max(axis=1, keepdims=True)).astype(np.float32)


class LockstepFleet(lockstep.Fleet):
    def add_samples(self, index, batch):
        self.trainers[index].add_samples(batch)


class SimulatedFleet:
    """Whole nodes on simulated links, with the interface of `LockstepFleet`."""

    def __init__(self, scenario):
        self.simulation = Simulation(Deployment(scenario))
        self.configs = [host.config for host in self.simulation.hosts.values()]
        self.sample_count = 0
        self.simulation.run_until(0)

    @property
    def models(self):
        return [host.node.served.model for host in self.simulation.hosts.values()]

    def add_samples(self, index, batch):
        self.sample_count += len(batch)
        self.simulation.hosts[index].store_samples(range(self.sample_count - len(batch), self.sample_count), batch)

    def run_round(self, round_number):
        self.simulation.run_until(self.simulation.time + 1)


def create_fleet(options):
    with tempfile.TemporaryDirectory() as directory:
        (path := Path(directory, "scenario.toml")).write_text(SCENARIO.format(options.dataset.resolve()))
        if options.simulate:
            return SimulatedFleet(load_scenario(path, options.seed))
        settings = {"entry_bytes": 8000, "lost_fraction": 0, "late_fraction": 0, "snapshot_interval": 64}
        settings |= {"scenario": path, "scored_node_count": NODE_COUNT, "no_privacy": False, "seed": options.seed}
        return LockstepFleet(argparse.Namespace(**settings, sheaf_mode="off"))


def score_fleet(fleet, frames, powers):
    scores = []
    for config, model in zip(fleet.configs, fleet.models, strict=True):
        picks = Predictor(config).predict(model, "beam", {"camera": frames}).argmax(axis=1)
        scores.append(100 * np.mean(powers[np.arange(len(picks)), picks] >= 10**-0.1))
    return [round(float(np.mean(scores[:-1])), 1), round(float(scores[-1]), 1)]


def run_experiment(options):
    fleet, rng, sites = create_fleet(options), np.random.default_rng(options.seed), options.dataset / "sites"
    columns = zip(*map(load_rows, sorted(sites.glob("*/train.npz"))), strict=True)
    node_frames, node_powers = (np.array_split(np.concatenate(column), NODE_COUNT) for column in columns)
    frames, powers = load_rows(min(sites.glob("*/test.npz")))
    rows = np.linspace(0, len(frames) - 1, min(len(frames), TEST_ROW_COUNT)).astype(int)
    day_frames, powers = frames[rows], powers[rows]
    requests = {shift: shift_frames(day_frames, shift, rng) for shift in SHIFTS}

    def add_rows(index, rows, shift):
        inputs = {"camera": shift_frames(node_frames[index][rows], shift, rng)}
        fleet.add_samples(index, SampleBatch(inputs, {"beam": node_powers[index][rows]}))

    for index in range(NODE_COUNT):
        add_rows(index, slice(-NEW_LABEL_COUNT), "none")
    for _ in range(DAY_ROUND_COUNT):
        fleet.run_round(1)
    result = {"alignment": {}, "curve": {}}
    for shift, frames in requests.items() if options.align else ():
        variants = [frames, *(align_frames(frames, node_frames[0], size) for size in (ALIGNMENT_WINDOW_ROWS, 1))]
        scores = (score_fleet(fleet, variant, powers)[0] for variant in variants)
        result["alignment"][shift] = dict(zip(("unaligned", "window", "frame"), scores, strict=True))
    result["day_before"] = score_fleet(fleet, day_frames, powers)
    buffer.MAX_BUFFERED_ROWS = options.buffer_row_count
    for round_index in range(options.round_count):
        for index in range(NODE_COUNT if options.label_all else NODE_COUNT - 1):
            if round_index * LABELS_PER_ROUND < NEW_LABEL_COUNT:
                rows = round_index * LABELS_PER_ROUND + np.arange(LABELS_PER_ROUND) - NEW_LABEL_COUNT
                add_rows(index, rows, options.shift)
        fleet.run_round(1)
        if (round_index + 1) % 10 == 0:
            result["curve"][round_index + 1] = score_fleet(fleet, requests[options.shift], powers)
    return result | {"day_after": score_fleet(fleet, day_frames, powers)}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("dataset", type=Path)
    parser.add_argument("--shift", choices=SHIFTS, default="night")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--round-count", type=int, default=40, help="after the shift")
    parser.add_argument("--simulate", action="store_true", help="run whole nodes in the simulator, not in lockstep")
    parser.add_argument("--align", action="store_true", help="measure `alignment`")
    parser.add_argument("--label-all", action="store_true", help="give the sixth node new labels too")
    parser.add_argument("--buffer-row-count", type=int, default=buffer.MAX_BUFFERED_ROWS, help="from the shift on")
    parser.add_argument("--constant", "-c", action="append", default=[], metavar="MODULE.NAME=VALUE")
    options = parser.parse_args()
    configure_allocator()
    torch.set_num_threads(1)
    for assignment in options.constant:
        lockstep.override_constant(assignment)
    print(json.dumps({"shift": options.shift, "seed": options.seed, **run_experiment(options)}))


if __name__ == "__main__":
    main()
