"""Deploys a fleet as docs/tutorial.md describes, behind the proxies, and controls its processes and disks."""

import contextlib
import os
import resource
import shutil
import signal
import socket
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from pathlib import Path

import psutil
import tomli_w

from audit.clients import Target, create_target, load_configuration, record_fleet, register_batch, send_request
from audit.history import Record, Recorder
from audit.proxy import LOOPBACK_HOST, Link, Proxy
from audit.samples import INITIAL_BATCH_INDEX, SampleSource, encode_archive

COMMAND = [sys.executable, "-m", "sheafmesh"]
ENVIRONMENT = {**os.environ, "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
PROCESS_TIMEOUT_SECONDS = 90
SENSORS = ["camera=2x5x32", "radar=8x32", "position=3x4"]
# Two triangles, joined only through a relay that has neither a camera nor a radar.
INVENTORY = {
    "west-roof": ("camera+position+radar", "beam+blockage", "west-pole+west-bus+relay"),
    "west-pole": ("camera", "beam", "west-bus"),
    "west-bus": ("position+radar", "beam+blockage", ""),
    "relay": ("position", "beam", "east-roof"),
    "east-roof": ("camera+position+radar", "beam+blockage", "east-pole+east-bus"),
    "east-pole": ("camera+position", "beam", "east-bus"),
    "east-bus": ("radar", "blockage", ""),
}


@dataclass(frozen=True)
class Installation:
    """What a fleet consists of. `model` has keys for its fleet.toml, and `sources` replace the seeded samples."""

    inventory: Mapping[str, tuple[str, str, str]] = field(default_factory=lambda: INVENTORY)
    diameter_hops: int = 4
    model: Record = field(default_factory=dict)
    beam_count: int = 32
    module_directory: Path | None = None
    sources: Mapping[str, SampleSource] = field(default_factory=dict)
    groups: Mapping[str, str] = field(default_factory=dict)


def run_command(*arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
    result = subprocess.run(
        [*COMMAND, *map(str, arguments)],
        capture_output=True,
        text=True,
        env=ENVIRONMENT,
        timeout=PROCESS_TIMEOUT_SECONDS,
    )
    if check and result.returncode != 0:
        raise RuntimeError(f"sheafmesh {arguments} exited with status {result.returncode}: {result.stderr}")
    return result


def wait_until(condition: Callable[[], bool], timeout_seconds: float) -> bool:
    deadline = time.time() + timeout_seconds
    while not (is_met := condition()) and time.time() < deadline:
        time.sleep(0.05)
    return is_met


def wait_for_start(target: Target, process: subprocess.Popen[bytes]) -> None:
    """Wait until the node exits, or its trainer answers. The server is live before the database is opened."""
    wait_until(
        lambda: process.poll() is not None or send_request(target, "GET", "/v1/status")["status"] in (200, 401),
        PROCESS_TIMEOUT_SECONDS,
    )


def find_free_ports(port_count: int) -> list[int]:
    """Return ports that are free for both TCP and UDP, below the ephemeral range that clients draw from."""
    ports: list[int] = []
    port = 10_000 + os.getpid() % 250 * 20
    while len(ports) < port_count:
        port += 1
        with contextlib.suppress(OSError), socket.socket() as tcp, socket.socket(type=socket.SOCK_DGRAM) as udp:
            tcp.bind((LOOPBACK_HOST, port))
            udp.bind((LOOPBACK_HOST, port))
            ports.append(port)
    return ports


def enroll_fleet(directory: Path, installation: Installation, addresses: dict[str, str], round_seconds: float) -> None:
    sensor_options = [argument for sensor in SENSORS for argument in ("--sensor", sensor)]
    run_command("init", directory, *sensor_options, "--round-seconds", round_seconds)
    fleet_path, inventory_path = directory / "fleet.toml", directory / "inventory.csv"
    fleet_path.write_text(tomli_w.dumps(tomllib.loads(fleet_path.read_text()) | installation.model))
    rows = [
        ",".join(
            [node_id, addresses[node_id], str(installation.beam_count), *row, installation.groups.get(node_id, "")]
        )
        for node_id, row in installation.inventory.items()
    ]
    inventory_path.write_text("\n".join(["id,address,beam_count,sensors,tasks,neighbours,group", *rows]))
    run_command("enroll", directory, inventory_path)


class Fleet:
    """The enrolled nodes of `directory` that have `ports` on this machine.

    Each method that makes a node unavailable records its event first; each that ends a fault records it last.
    """

    def __init__(
        self,
        directory: Path,
        recorder: Recorder,
        installation: Installation,
        ports: dict[str, int],
        seed: int,
        mode: str,
    ) -> None:
        self.directory, self.recorder, self.installation = directory, recorder, installation
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.links: list[Link] = []
        self.proxy: Proxy
        self.targets = {
            node_id: create_target(directory / "nodes" / node_id, f"{LOOPBACK_HOST}:{port}", seed, is_labelled=True)
            for node_id, port in ports.items()
        }
        for node_id, source in installation.sources.items():
            self.targets[node_id].source = source
        self.definition = tomllib.loads((directory / "fleet.toml").read_text())
        self.round_seconds: float = self.definition["round_seconds"]
        record_fleet(recorder, self.definition, list(self.targets.values()), mode)

    def install_proxy(self, ports: dict[str, int], seed: int) -> None:
        """Route every link through a proxy. All nodes must be on this machine."""
        nodes = {node_id: load_configuration(target.directory)[0] for node_id, target in self.targets.items()}
        self.links = [(node_id, peer["id"]) for node_id, node in nodes.items() for peer in node["peers"]]
        self.proxy = Proxy(self.links, ports, self.recorder, seed)
        for node_id, node in nodes.items():
            for peer in node["peers"]:
                peer["address"] = self.proxy.get_address((node_id, peer["id"]))
            (self.targets[node_id].directory / "node.toml").write_text(tomli_w.dumps(node))

    def record_event(self, node_id: str, action: str, **fields: object) -> None:
        self.recorder.write_record("event", node=node_id, action=action, **fields)

    def get_data_directory(self, node_id: str) -> Path:
        return self.targets[node_id].directory / "data"

    def start_nodes(self, *node_ids: str) -> None:
        """Start the nodes together, and wait until each one answers."""
        for node_id in node_ids:
            target = self.targets[node_id]
            self.record_event(node_id, "start")
            with (target.directory / "node.log").open("ab") as log_file:
                arguments = [*COMMAND, "node", target.directory / "node.toml"]
                self.processes[node_id] = subprocess.Popen(arguments, stdout=log_file, stderr=log_file, env=ENVIRONMENT)
            target.pid = self.processes[node_id].pid
        for node_id in node_ids:
            wait_for_start(self.targets[node_id], self.processes[node_id])

    def stop_nodes(self, stop_signal: signal.Signals, *node_ids: str) -> None:
        had_exited = {node_id: self.processes[node_id].poll() is not None for node_id in node_ids}
        for node_id in node_ids:
            self.record_event(node_id, "stop")
            self.processes[node_id].send_signal(stop_signal)
            self.targets[node_id].pid = None
        for node_id in node_ids:
            process = self.processes.pop(node_id)
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(PROCESS_TIMEOUT_SECONDS)
            process.kill()
            signal_name = None if had_exited[node_id] else stop_signal.name
            self.recorder.write_record("exit", node=node_id, signal=signal_name, exit_status=process.wait())

    def _list_processes(self, node_id: str) -> list[psutil.Process]:
        """Return the node's supervisor, server and trainer."""
        return [supervisor := psutil.Process(self.processes[node_id].pid), *supervisor.children()]

    def _find_child(self, node_id: str, role: str) -> psutil.Process:
        return next(process for process in self._list_processes(node_id) if process.name() == f"sheaf-{role}")

    def kill_child(self, node_id: str, role: str) -> None:
        """Kill only the node's "server" or "trainer", which its supervisor restarts."""
        process, target, start_time = self._find_child(node_id, role), self.targets[node_id], time.time()
        process.kill()
        process.wait(PROCESS_TIMEOUT_SECONDS)  # Its sockets stay open until it has exited.
        target.server_kill_count += role == "server"
        target.trainer_kill_count += role == "trainer"
        self.record_event(node_id, f"kill_{role}", time=start_time, end_time=time.time())

    def pause_trainer(self, node_id: str, duration_seconds: float) -> None:
        process, start_time = self._find_child(node_id, "trainer"), time.time()
        process.suspend()
        time.sleep(duration_seconds)
        process.resume()
        self.record_event(node_id, "pause_trainer", time=start_time, end_time=time.time())

    def pause_nodes(self, *node_ids: str) -> None:
        for node_id in node_ids:
            self.record_event(node_id, "pause")
            for process in self._list_processes(node_id):
                process.suspend()

    def resume_nodes(self, *node_ids: str) -> None:
        for node_id in node_ids:
            for process in self._list_processes(node_id):
                process.resume()
            self.record_event(node_id, "resume")

    def fill_disk(self, node_id: str) -> None:
        self.record_event(node_id, "fill_disk")
        for process in self._list_processes(node_id):
            process.rlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))

    def free_disk(self, node_id: str) -> None:
        for process in self._list_processes(node_id):
            process.rlimit(resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
        self.record_event(node_id, "free_disk")

    def copy_node(self, node_id: str, copy_name: str) -> Path:
        """Copy the directory of a stopped or paused node, and return the copy."""
        return shutil.copytree(self.targets[node_id].directory, self.directory / "copies" / copy_name / node_id)

    def replace_disk(self, node_id: str, backup_directory: Path | None = None, backup_time: float = 0.0) -> None:
        """Erase a stopped node's data directory, and put the backup from `backup_time` there, if there is one."""
        shutil.rmtree(self.get_data_directory(node_id))
        if backup_directory is not None:
            shutil.copytree(backup_directory / "data", self.get_data_directory(node_id))
        self.record_event(node_id, "wipe" if backup_directory is None else "restore", backup_time=backup_time)

    def release_resources(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()
        if self.links:
            self.proxy.close_sockets()

    def ingest_initial_batch(self, target: Target) -> None:
        """Load a stopped node with `sheafmesh ingest`, whose exit status 0 is an acknowledgement."""
        batch, path = target.source.create_batch(INITIAL_BATCH_INDEX), self.directory / f"{target.node_id}.npz"
        path.write_bytes(encode_archive(batch))
        run_command("ingest", target.directory / "node.toml", path, "--installed")
        self.recorder.write_record(
            "offline_ingest", node=target.node_id, batch=INITIAL_BATCH_INDEX, row_count=len(batch["id"])
        )
        register_batch(self.recorder, target, INITIAL_BATCH_INDEX)
