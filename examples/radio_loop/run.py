"""Replays recorded DeepSense 6G drives through a radio at each of several linked nodes, which start without labels.

python examples/radio_loop/run.py RECORDING_DIRECTORY OUTPUT_DIRECTORY
"""

import argparse
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
from radio import Decision, Radio

from sheafmesh.runtime.client import NodeClient, NodeRequestError, connect_node
from sheafmesh.testbed import deepsense

COMMAND = (sys.executable, "-m", "sheafmesh")
# The recordings have 10 frames a second. They are replayed ten times as fast, with rounds to match.
ROUND_SECONDS = 1.0
FRAME_SECONDS = 0.01
START_TIMEOUT_SECONDS = 120
MIN_POWER_RATIO = 10**-0.1


def create_fleet(directory: Path, beam_counts: dict[str, int]) -> None:
    """Enroll a chain of nodes on free loopback ports."""
    options = ["--sensor", "position=2", "--task", "beam", "--round-seconds", str(ROUND_SECONDS)]
    subprocess.run([*COMMAND, "init", directory, *options], check=True, stdout=subprocess.DEVNULL)
    rows = ["id,address,sensors,tasks,neighbours,beam_count"]
    with ExitStack() as servers:
        for node_id, neighbour_id in zip(beam_counts, ["", *beam_counts], strict=False):
            port = servers.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
            rows.append(f"{node_id},127.0.0.1:{port},position,beam,{neighbour_id},{beam_counts[node_id]}")
    (inventory_path := directory / "inventory.csv").write_text("\n".join(rows) + "\n")
    subprocess.run([*COMMAND, "enroll", directory, inventory_path], check=True, stdout=subprocess.DEVNULL)


def wait_until_live(client: NodeClient) -> None:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with suppress(NodeRequestError):
            client.get_status()
            return
        time.sleep(ROUND_SECONDS / 4)
    raise TimeoutError(f"{client.url} did not answer within {START_TIMEOUT_SECONDS} s")


def replay_site(client: NodeClient, site: deepsense.DeepSenseSite, seed: int) -> list[Decision]:
    """The radio sees only the powers of the beams that it measures."""
    wait_until_live(client)
    radio, decisions = Radio(client, site.powers.shape[1], seed), []
    for position, powers in zip(site.positions_m, site.powers, strict=True):
        deadline = time.monotonic() + FRAME_SECONDS
        decisions.append(radio.select_beam({"position": position[None]}, powers.take))
        time.sleep(max(deadline - time.monotonic(), 0))
    return decisions


def describe_decisions(decisions: list[Decision], powers: np.ndarray) -> str:
    is_good = powers >= MIN_POWER_RATIO * powers.max(axis=1, keepdims=True)
    hit_fraction = is_good[np.arange(len(powers)), [item.beam for item in decisions]].mean()
    measured_count = np.mean([item.measured_count for item in decisions])
    text = f"{hit_fraction:.1%} within 1 dB from {measured_count:.1f} of {powers.shape[1]} beams a frame"
    if not (rows := [row for row, item in enumerate(decisions) if item.advice]):
        return text
    beam_sets = np.concatenate([decisions[row].advice.beam_set for row in rows])
    outlier_fraction = np.mean([decisions[row].advice.is_out_of_distribution for row in rows])
    return (
        f"{text}; beam_set covers {(beam_sets & is_good[rows]).any(axis=1).mean():.1%} with "
        f"{beam_sets.sum(axis=1).mean():.1f} beams; {outlier_fraction:.1%} out of distribution"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("recording_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=0, help="of the radios' random sweeps")
    options = parser.parse_args()
    numbers = deepsense.find_scenario_numbers(options.recording_directory)
    sites = {f"site-{number}": deepsense.load_site(options.recording_directory, number) for number in numbers}
    create_fleet(options.output_directory, {node_id: site.powers.shape[1] for node_id, site in sites.items()})
    with ExitStack() as processes, ThreadPoolExecutor(len(sites)) as radios:
        futures = {}
        for node_id, site in sites.items():
            config_path = options.output_directory / "nodes" / node_id / "node.toml"
            log_file = processes.enter_context(config_path.with_name("node.log").open("w"))
            process = processes.enter_context(subprocess.Popen([*COMMAND, "node", config_path], stderr=log_file))
            processes.callback(process.terminate)
            futures[node_id] = radios.submit(replay_site, connect_node(config_path), site, options.seed)
        for node_id, future in futures.items():
            decisions, powers, middle = future.result(), sites[node_id].powers, len(sites[node_id].powers) // 2
            print(f"{node_id}, first half: {describe_decisions(decisions[:middle], powers[:middle])}")
            print(f"{node_id}, second half: {describe_decisions(decisions[middle:], powers[middle:])}")


if __name__ == "__main__":
    main()
