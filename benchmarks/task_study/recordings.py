"""DeepSense 6G recordings as a user has them: raw readings and powers, in recorded order."""

from typing import NamedTuple

import numpy as np

from benchmarks.task_study.node import VirtualNode, select_rows
from sheafmesh.config import EncoderDefinition, TaskDefinition
from sheafmesh.testbed import deepsense

BEAM_CASES = ("position-1", "position-2", "position-3", "position-8", "camera-5")
TEST_DRIVE_FRACTION = 0.3
METRES_PER_DEGREE = 111_195


class Recording(NamedTuple):
    """The arrays of one site, and each row's drive."""

    encoders: dict[str, EncoderDefinition]
    arrays: dict[str, np.ndarray]
    drive_ids: np.ndarray

    def split_drives(self, seed):
        """Return the training and the test arrays, which have no drive in common."""
        drive_ids = np.random.default_rng(seed).permutation(np.unique(self.drive_ids))
        is_test = np.isin(self.drive_ids, drive_ids[: round(TEST_DRIVE_FRACTION * len(drive_ids))])
        return select_rows(self.arrays, ~is_test), select_rows(self.arrays, is_test)

    def create_node(self, seed, **arguments):
        tasks = {"beam": TaskDefinition(arguments=arguments)}
        return VirtualNode(self.encoders, tasks, seed, self.arrays["beam"].shape[-1])


def load_recording(directory, case):
    """Load one of `BEAM_CASES`, or `position-5`, which has the positions of the camera's site."""
    sensor, number = case.split("-")
    if case == "position-5":
        with np.load(directory / "deepsense5-camera" / "data.npz") as data:
            degrees = data["gps"] - data["gps"].mean(axis=0)
            positions_m = METRES_PER_DEGREE * degrees * [1, np.cos(np.radians(data["gps"][:, 0].mean()))]
            arrays = {"position": positions_m, "beam": data["power"]}
            return Recording({"position": EncoderDefinition(input_shape=(2,))}, arrays, data["seq"])
    if sensor == "position":
        site = deepsense.load_site(directory / "deepsense", int(number))
        arrays = {"position": site.positions_m, "beam": site.powers}
        return Recording({"position": EncoderDefinition(input_shape=(2,))}, arrays, site.drive_ids)
    with np.load(directory / "deepsense5-camera" / "data.npz") as data:
        factory = "benchmarks.datasets.recording_encoders:SmallCnn"
        encoders = {"camera": EncoderDefinition(input_shape=data["image"].shape[1:], factory=factory)}
        return Recording(encoders, {"camera": data["image"], "beam": data["power"]}, data["seq"])


def load_blockage_windows(directory, frame_count, part):
    """Return the published 8-frame windows of scenario 17 whose label is `frame_count` frames ahead."""
    with np.load(directory / "deepsense17-blockage" / "data.npz") as data:
        prefix = f"h{frame_count}_{part}"
        return {"power": data["power"][data[f"{prefix}_idx"]], "blockage": data[f"{prefix}_y"]}


def create_blockage_node(frame_count, seed, **arguments):
    tasks = {"blockage": TaskDefinition(arguments={"horizons_seconds": [frame_count / 10], **arguments})}
    return VirtualNode({"power": EncoderDefinition(input_shape=(8, 64))}, tasks, seed)
