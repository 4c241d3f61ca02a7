"""Runs a radio for each node of a fleet directory, on made-up users, until Ctrl-C.

python examples/small_city/radios.py FLEET [--stuck NODE_ID]
"""

import argparse
import itertools
import sys
import time
from pathlib import Path

import numpy as np

from sheafmesh.runtime.client import connect_node

sys.path.append(str(Path(__file__).parents[1] / "radio_loop"))
from radio import Radio

BEAM_COUNT = 32
FRAME_SECONDS = 0.05
POLE_FRAME_INTERVAL = 4  # A roof has a user in every frame.


def compute_powers(position):
    """The best beam points at the user."""
    best_beam = np.arctan2(position[1], position[0]) / np.pi * BEAM_COUNT
    return 0.01 + np.exp(-np.square(np.arange(BEAM_COUNT) - best_beam) / 4)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("fleet", type=Path)
    parser.add_argument("--stuck", metavar="NODE_ID", help="this node's position sensor repeats one reading")
    options, rng = parser.parse_args(), np.random.default_rng()
    paths = sorted(options.fleet.glob("nodes/*/node.toml"))
    radios = {path.parent.name: Radio(connect_node(path), BEAM_COUNT, seed) for seed, path in enumerate(paths)}
    for frame in itertools.count():
        for node_id, radio in radios.items():
            if node_id.startswith("roof") or frame % POLE_FRAME_INTERVAL == 0:
                position = rng.uniform((-1, 0.2), (1, 1))
                reading = np.array([0.5, 0.5]) if node_id == options.stuck else position
                radio.select_beam({"position": reading[None]}, compute_powers(position).__getitem__)
        time.sleep(FRAME_SECONDS)


if __name__ == "__main__":
    main()
