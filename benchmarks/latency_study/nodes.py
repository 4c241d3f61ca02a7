"""The measured node and its two neighbours, as real processes on loopback."""

import os
import shutil
import socket
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import numpy as np

from sheafmesh.config import (
    EncoderDefinition,
    FleetDefinition,
    NodeConfig,
    Peer,
    Settings,
    apply_overrides,
    format_toml,
)
from sheafmesh.mesh.identity import Authority
from sheafmesh.runtime.client import NodeRequestError, create_client
from sheafmesh.runtime.keys import write_private_file
from sheafmesh.storage.disk import DiskStore
from sheafmesh.testbed import scenes

SENSORS = ("camera", "lidar", "radar", "position")
TASKS = ("beam", "blockage")
SAMPLE_COUNT = 2000
INPUT_COUNT = 512


def find_free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


class NodeProcess:
    """One `sheafmesh node` process and its files."""

    def __init__(self, config, identity, samples, cores):
        self.config, self.samples, self.cores = config, samples, cores
        self.client = create_client(config)
        self.directory = Path(config.data_directory).parent
        self.directory.mkdir()
        (self.directory / "node.toml").write_text(format_toml(config))
        write_private_file(self.directory / "identity.key", identity.to_bytes())
        self.reset_disk()

    def reset_disk(self):
        shutil.rmtree(self.config.data_directory, ignore_errors=True)
        with DiskStore(self.config) as store:
            store.add_samples([str(index) for index in range(len(self.samples))], self.samples)

    def start_process(self):
        command = [sys.executable, "-m", "sheafmesh", "node", str(self.directory / "node.toml")]
        self.process = subprocess.Popen(command, preexec_fn=lambda: os.sched_setaffinity(0, self.cores))

    def kill_process(self):
        self.process.kill()
        self.process.wait()

    def restart_process(self, *, is_wiped):
        self.kill_process()
        if is_wiped:
            self.reset_disk()
        self.start_process()

    def wait_until_ready(self):
        """Return the seconds until the node serves."""
        start_time = time.monotonic()
        while self.process.poll() is None:
            with suppress(NodeRequestError):
                if self.client.get_status()["is_ready"]:
                    return time.monotonic() - start_time
            time.sleep(0.05)
        raise RuntimeError(f"node {self.config.id} exited with status {self.process.returncode}")


def create_nodes(directory, options, sample_count=SAMPLE_COUNT, image_shape=None):
    """Return the measured node and its two neighbours, and the request inputs.

    With `image_shape`, the only sensor is a camera with the built-in CNN, whose images repeat the synthetic readings.
    """
    sensors, tasks = (("camera",), ("beam",)) if image_shape else (SENSORS, TASKS)

    def render_samples(site, row_count):
        samples = scenes.render_samples(site, sensors, tasks, row_count, rng)
        if image_shape:
            samples.inputs["camera"] = np.stack([np.resize(row, image_shape) for row in samples.inputs["camera"]])
        return samples

    encoders = scenes.build_encoder_definitions(options.parameter_count)
    authority = Authority.generate()
    fleet = FleetDefinition(
        name="latency",
        authority_key=authority.public_key,
        epoch_unix_seconds=time.time(),
        round_seconds=options.round_seconds,
        budget_bytes=32_000 if options.parameter_count < 1_000_000 else 160_000,
        embedding_size=scenes.choose_embedding_size(options.parameter_count),
        encoders={"camera": EncoderDefinition(input_shape=image_shape)} if image_shape else encoders,
    )
    peers = [Peer(id=f"node-{index}", address=f"127.0.0.1:{find_free_port()}") for index in range(3)]
    rng = np.random.default_rng(options.seed)
    sites = scenes.draw_sites(options.seed, "area", rng.random((3, 2)), 0.03, 1, [peer.id for peer in peers])
    cores = sorted(os.sched_getaffinity(0))
    node_cores, other_cores = cores[-options.core_count :], cores[: -options.core_count] or cores
    os.sched_setaffinity(0, other_cores)
    nodes = []
    for peer, site in zip(peers, sites, strict=True):
        config = NodeConfig(
            id=peer.id,
            fleet=fleet,
            sensors=sensors,
            tasks=tasks,
            peers=tuple(other for other in peers if other != peer),
            listen_address=peer.address,
            http_address=peer.address,
            data_directory=str(directory / peer.id / "data"),
            settings=apply_overrides(Settings(), options.set),
        )
        samples = render_samples(site, sample_count)
        nodes.append(
            NodeProcess(config, authority.issue_identity(peer.id), samples, other_cores if nodes else node_cores)
        )
    return nodes, render_samples(sites[0], INPUT_COUNT).inputs
