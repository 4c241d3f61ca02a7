"""A small node configuration, its samples, and polling, for the tests of several packages."""

import time
from contextlib import suppress

import numpy as np

from sheafmesh.config import EncoderDefinition, FleetDefinition, NodeConfig
from sheafmesh.mesh.identity import Authority
from sheafmesh.storage.types import SampleBatch

AUTHORITY = Authority(bytes(32))
BEAM_COUNT = 4
CONFIG = NodeConfig(
    id="node-a",
    fleet=FleetDefinition(
        name="test",
        authority_key=AUTHORITY.public_key,
        epoch_unix_seconds=time.time(),
        round_seconds=0.25,
        embedding_size=16,
        encoders={
            "radar": EncoderDefinition(input_shape=(2, 3), arguments={"hidden_sizes": [16]}),
            "position": EncoderDefinition(input_shape=(2,), arguments={"hidden_sizes": [16]}),
        },
    ),
    sensors=("radar", "position"),
    tasks=("beam", "blockage"),
    beam_count=BEAM_COUNT,
    uplink_kbps=10_000,
)


def create_samples(row_count, seed=0):
    """Return ids and samples whose best beam is the quadrant of the position."""
    position = np.random.default_rng(seed).uniform(-1, 1, (row_count, 2)).astype(np.float32)
    labels = {
        "beam": np.eye(BEAM_COUNT, dtype=np.float32)[(position > 0) @ [1, 2]],
        "blockage": np.repeat(position[:, :1] > 0, 8, axis=1).astype(np.float32),
    }
    inputs = {"radar": np.repeat(position[:, :, None], 3, axis=2), "position": position}
    return [f"{seed}-{index}" for index in range(row_count)], SampleBatch(inputs, labels)


def poll_until(get_value, timeout_seconds, ignored_errors=()):
    """Return the first true result of `get_value`. One of `ignored_errors` counts as false."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        with suppress(*ignored_errors):
            if value := get_value():
                return value
        time.sleep(0.02)
    raise TimeoutError(f"the condition was not met within {timeout_seconds} s")
