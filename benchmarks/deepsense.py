"""Beam prediction from GPS positions on DeepSense 6G, on real node processes with UDP links over loopback.

    python benchmarks/deepsense.py DIRECTORY --seeds 101 102 103

For each scenario, split and seed there are two runs. `all labels` is one node with the whole training set. `mesh` cuts
the training set into nodes of 50 labels, linked as in a testbed area; `alone` is the better of two weight decays at
the best checkpoint on the validation rows, for the same nodes with no peers. Every node is scored through its HTTP API
on all test rows of its scenario. Scores are top-1 accuracy in percent.

One antenna recorded all of a scenario, so each node lists its neighbours in `shared_antenna_peer_ids`, and all nodes
scale their positions alike.
"""

import argparse
import functools
import logging
import os
import signal
import socket
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import torch

from sheafmesh.config import EncoderDefinition, FleetDefinition, InputError, NodeConfig, Peer, Settings, apply_overrides
from sheafmesh.mesh.identity import Authority, Identity
from sheafmesh.runtime.client import NodeClient, NodeRequestError, create_client
from sheafmesh.runtime.daemon.process import run_node
from sheafmesh.storage.types import SampleBatch
from sheafmesh.testbed import deepsense
from sheafmesh.testbed.cluster.processes import fork_process
from sheafmesh.testbed.pooled import train_pooled
from sheafmesh.testbed.references import LOCAL_DECAY_EPOCHS
from sheafmesh.testbed.scoring import score_model, score_predictions
from sheafmesh.testbed.topology import build_area

# Neural network, random 60/20/20 split (Morais and Alkhateeb, arXiv 2205.09054).
PUBLISHED_TOP_1 = {1: 55.6, 2: 48.9, 3: 31.1, 8: 43.7}
LABELS_PER_NODE = 50
MEAN_DEGREE = 6
NOMINAL_ROUND_SECONDS = 10.0
NOMINAL_UPLINK_KBPS = 500.0
START_TIMEOUT_SECONDS = 60.0


def find_free_addresses(host: str, count: int) -> list[str]:
    """Return distinct addresses on `host` whose ports are free for TCP and UDP."""
    addresses = []
    with ExitStack() as sockets:
        while len(addresses) < count:
            tcp_socket = sockets.enter_context(socket.create_server((host, 0)))
            with suppress(OSError):
                sockets.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(tcp_socket.getsockname())
                addresses.append(f"{host}:{tcp_socket.getsockname()[1]}")
    return addresses


def build_configs(
    node_count: int, beam_count: int, authority: Authority, directory: Path, seed: int, options: argparse.Namespace
) -> list[NodeConfig]:
    fleet = FleetDefinition(
        name="deepsense",
        authority_key=authority.public_key,
        epoch_unix_seconds=time.time() + 2 + 2 * options.round_seconds,
        round_seconds=options.round_seconds,
        seed=seed,
        encoders={"position": EncoderDefinition(input_shape=deepsense.INPUT_SHAPE, normalization="none")},
    )
    addresses = find_free_addresses(options.host, node_count)
    peers = [Peer(id=f"node-{index}", address=address) for index, address in enumerate(addresses)]
    edges = build_area("geometric", node_count, MEAN_DEGREE, np.random.default_rng(seed))[1] if node_count > 1 else []
    neighbors = [tuple(peers[sum(edge) - index] for edge in edges if index in edge) for index in range(node_count)]
    return [
        NodeConfig(
            id=peer.id,
            fleet=fleet,
            sensors=("position",),
            tasks=("beam",),
            beam_count=beam_count,
            uplink_kbps=NOMINAL_UPLINK_KBPS * NOMINAL_ROUND_SECONDS / options.round_seconds,
            peers=node_peers,
            shared_antenna_peer_ids=() if options.separate_antennas else tuple(peer.id for peer in node_peers),
            listen_address=peer.address,
            http_address=peer.address,
            data_directory=str(directory / peer.id),
            settings=apply_overrides(Settings(), options.set),
        )
        for peer, node_peers in zip(peers, neighbors, strict=True)
    ]


def run_quiet_node(config: NodeConfig, identity: Identity) -> None:
    logging.disable(logging.INFO)
    run_node(config, identity)


def stop_process(process_id: int) -> None:
    os.kill(process_id, signal.SIGKILL)
    os.waitpid(process_id, 0)


def wait_for_round(client: NodeClient, round_number: int | None, timeout_seconds: float) -> None:
    """Return once the node has committed `round_number`, or for None once it answers."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        with suppress(NodeRequestError):
            current_round = client.get_status()["round"]
            if round_number is None or (current_round or 0) >= round_number:
                return
        time.sleep(0.05)
    raise TimeoutError(f"a node did not reach round {round_number} within {timeout_seconds:.0f} s")


def run_fleet(
    batches: list[SampleBatch], test: SampleBatch, seed: int, options: argparse.Namespace
) -> tuple[list[NodeConfig], float]:
    """Train one process per batch, and return their configurations and mean top-1."""
    authority = Authority.generate()
    with ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        configs = build_configs(len(batches), test.labels["beam"].shape[1], authority, directory, seed, options)
        for config in configs:
            run = functools.partial(run_quiet_node, config, authority.issue_identity(config.id))
            resources.callback(stop_process, fork_process("sheafmesh-node", run))
        clients = [create_client(config) for config in configs]
        for client, batch in zip(clients, batches, strict=True):
            wait_for_round(client, None, START_TIMEOUT_SECONDS)
            client.add_samples([str(index) for index in range(len(batch))], batch)
        scores = []
        for client in clients:
            wait_for_round(
                client, options.round_count, START_TIMEOUT_SECONDS + options.round_count * options.round_seconds
            )
            scores.append(
                score_predictions(configs[0], {"beam": client.predict("beam", test.inputs)[1]}, test.labels).top_1
            )
    return configs, float(np.mean(scores))


def score_alone(config: NodeConfig, batch: SampleBatch, validation: SampleBatch, test: SampleBatch, seed: int) -> float:
    """Return the top-1 of the node's best model without peers."""
    models = (
        model.fit_node_model(0, config, batch)
        for decay_epochs in LOCAL_DECAY_EPOCHS
        for model in train_pooled([config], [batch], decay_epochs, seed)
    )
    return score_model(config, max(models, key=lambda model: score_model(config, model, validation).top_1), test).top_1


def measure_split(site: deepsense.DeepSenseSite, split: str, seed: int, options: argparse.Namespace) -> list[float]:
    """Return the node count and the top-1 with all labels, alone and in the mesh."""
    rng = np.random.default_rng(seed)
    training_rows, validation_rows, test_rows = site.split_rows(split, rng)
    samples = site.build_samples(training_rows)
    validation, test = samples.select_rows(validation_rows), samples.select_rows(test_rows)
    _, all_labels_score = run_fleet([samples.select_rows(training_rows)], test, seed, options)
    rows = training_rows if options.assignment == "consecutive" else rng.permutation(training_rows)
    starts = range(0, max(len(rows) - LABELS_PER_NODE, 0) + 1, LABELS_PER_NODE)
    batches = [samples.select_rows(rows[start : start + LABELS_PER_NODE]) for start in starts]
    configs, mesh_score = run_fleet(batches, test, seed, options)
    alone_scores = [score_alone(*pair, validation, test, seed) for pair in zip(configs, batches, strict=True)]
    return [len(batches), all_labels_score, float(np.mean(alone_scores)), mesh_score]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="holds the scenarioN_*.npy files")
    parser.add_argument("--scenarios", type=int, nargs="+", help="default: all in the directory")
    parser.add_argument("--splits", nargs="+", choices=["random", "drive"], default=["random", "drive"])
    parser.add_argument("--seeds", type=int, nargs="+", default=[101, 102, 103])
    parser.add_argument(
        "--assignment",
        choices=["consecutive", "shuffled"],
        default="consecutive",
        help="a node gets 50 consecutive training samples, which is one or two drives, or 50 from all drives",
    )
    parser.add_argument(
        "--separate-antennas", action="store_true", help="do not tell the nodes that they share the site's antenna"
    )
    parser.add_argument("--round-count", type=int, default=100)
    parser.add_argument("--round-seconds", type=float, default=0.5, help="bytes per round stay at 32,000")
    parser.add_argument("--host", default="127.0.0.1", help="concurrent runs need different loopback addresses")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    torch.set_num_threads(1)
    numbers = options.scenarios or deepsense.find_scenario_numbers(options.directory)
    sites = {number: deepsense.load_site(options.directory, number) for number in numbers}
    print(
        "| scenario | split | published | all labels | nodes | alone | mesh | gain | gain by seed |\n"
        + "| --- " * 9
        + "|"
    )
    for split in options.splits:
        for number, site in sites.items():
            results = np.array([measure_split(site, split, seed, options) for seed in options.seeds])
            node_count, all_labels, alone, mesh = results.mean(axis=0)
            published = PUBLISHED_TOP_1.get(number, "-") if split == "random" else "-"
            gains = ", ".join(f"{gain:+.1f}" for gain in results[:, 3] - results[:, 2])
            print(f"| {number} | {split} | {published} | {all_labels:.1f} | {node_count:.0f} ", end="")
            print(f"| {alone:.1f} | {mesh:.1f} | {mesh - alone:+.1f} | {gains} |", flush=True)


if __name__ == "__main__":
    try:
        main()
    except InputError as error:
        raise SystemExit(f"error: {error}") from error
