"""`sheafmesh node` with its server and its trainer as processes."""

import os
import pickle
import signal
import socket
import struct
import subprocess
import sys
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import pytest
from msgspec.structs import replace
from torch import nn

from sheafmesh.config import EncoderDefinition
from sheafmesh.migrations.database import open_store
from sheafmesh.runtime.client import NodeRequestError, SampleSelection, create_client
from sheafmesh.runtime.daemon.priority import BACKGROUND_NICENESS
from sheafmesh.runtime.ingestion import open_node
from sheafmesh.runtime.keys import write_private_file
from sheafmesh.storage.errors import DirectoryLockedError
from tests.runtime.support import TIMEOUT_SECONDS, NodeProcess, build_config, wait_until
from tests.support import AUTHORITY, create_samples

SCRIPT = """
import pickle, sys
from sheafmesh.runtime.daemon.supervisor import supervise_node
sys.exit(supervise_node(pickle.loads(bytes.fromhex(sys.argv[1])), None))
"""
IDLE_TRAINER_SCRIPT = """
import signal, sys, types
sys.modules["sheafmesh.runtime.daemon.process"] = types.SimpleNamespace(run_node=lambda *_, **__: signal.pause())
"""
INPUTS = create_samples(3, seed=1)[1].inputs


class BranchingEncoder(nn.Linear):
    """It reads its input's values in Python, so it has no program."""

    def __init__(self, input_shape, embedding_size):
        super().__init__(input_shape[0], embedding_size)

    def forward(self, readings):
        if readings.isinf().any():
            raise ValueError("infinite reading")
        return super().forward(readings)


def block_process(input_shape, embedding_size):
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    print("blocked", flush=True)
    threading.Event().wait()


class SupervisedNode(NodeProcess):
    def __init__(self, directory, **fields):
        super().__init__(build_config(directory, identity_file=str(directory / "identity.key"), **fields))
        write_private_file(directory / "identity.key", AUTHORITY.issue_identity(self.config.id).to_bytes())

    def start_process(self):
        self.process = self.create_process()
        wait_until(self.client.get_status)

    def create_process(self, script_prefix="", **options):
        arguments = [sys.executable, "-c", script_prefix + SCRIPT, pickle.dumps(self.config).hex()]
        return subprocess.Popen(arguments, cwd=Path(__file__).parents[2], **options)

    def kill_process(self):
        self.process.kill()
        self.process.wait()

    def find_child(self, role):
        return next(item for item in psutil.Process(self.process.pid).children() if item.name() == f"sheaf-{role}")

    def kill_trainer_without_restart(self):
        (supervisor := psutil.Process(self.process.pid)).suspend()
        wait_until(lambda: supervisor.status() == psutil.STATUS_STOPPED)
        (trainer := self.find_child("trainer")).kill()
        wait_until(lambda: has_ended(trainer))

    def wait_for_programs(self):
        """Only the first model is published before its programs."""
        first_round = wait_until(lambda: self.client.get_status()["round"])
        wait_until(lambda: (self.client.get_status()["round"] or 0) > first_round)

    def is_ready(self):
        return self.send_request("GET", "/v2/health/ready")[0] == 200


def has_ended(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE and process.num_threads() <= 1
    except psutil.NoSuchProcess:
        return True


@pytest.fixture
def node(tmp_path):
    with SupervisedNode(tmp_path) as node:
        node.train_model()
        node.wait_for_programs()
        yield node


def test_server_answers_any_format_from_the_pinned_model_without_pytorch_and_without_a_trainer(node):
    node.client.pin_model()
    expected = node.client.predict("beam", INPUTS)[1]
    node.kill_trainer_without_restart()

    round_number, scores = node.client.predict("beam", INPUTS)
    np.testing.assert_allclose(scores, expected, atol=1e-4)
    positions = np.tile([[-0.8, -0.8], [0.8, -0.8], [-0.8, 0.8], [0.8, 0.8]], (10, 1))
    assert node.client.predict("beam", {"position": positions})[1].argmax(axis=1).tolist() == [0, 1, 2, 3] * 10
    assert node.is_ready()
    assert "libtorch" not in Path(f"/proc/{node.find_child('server').pid}/maps").read_text()
    assert b"\nsheafmesh_trainer_up 0" in node.send_request("GET", "/metrics")[1]

    with ThreadPoolExecutor(1) as thread:
        addition = thread.submit(node.client.add_samples, *create_samples(5, seed=2))
        psutil.Process(node.process.pid).resume()
        rounds = [round_number]
        while rounds[-1] == round_number:  # No request may fail.
            rounds.append(node.client.predict("beam", INPUTS)[0])
        assert rounds[-1] > round_number
        assert addition.result()["added_count"] == 5
    assert b"\nsheafmesh_trainer_up 1" in node.send_request("GET", "/metrics")[1]


def test_killed_node_answers_before_its_next_trainer_has_started(tmp_path):
    fleet = replace(build_config(tmp_path).fleet, round_seconds=3)
    with SupervisedNode(tmp_path, fleet=fleet) as node:
        node.train_model()
        node.wait_for_programs()
        node.client.pin_model()
        round_number, expected = node.client.predict("beam", INPUTS)
        children = psutil.Process(node.process.pid).children()
        node.kill_process()
        wait_until(lambda: all(map(has_ended, children)))

        node.process = node.create_process(IDLE_TRAINER_SCRIPT)
        later_round, scores = wait_until(lambda: node.client.predict("beam", INPUTS))

        assert later_round >= round_number
        np.testing.assert_allclose(scores, expected, atol=1e-4)
        assert "libtorch" not in Path(f"/proc/{node.find_child('trainer').pid}/maps").read_text()


def test_command_during_a_restart_of_the_trainer_goes_through_the_node(node):
    node.kill_trainer_without_restart()
    with pytest.raises(DirectoryLockedError):
        open_store(node.config).close()

    psutil.Process(node.process.pid).resume()
    with open_node(node.config) as client:
        assert client.delete_samples(SampleSelection(ids=create_samples(1)[0])) == 1
    assert node.client.get_status()["sample_count"] == 199


def test_only_the_threads_that_no_request_waits_for_have_a_lower_priority(node):
    trainer = node.find_child("trainer")
    niceness_counts = Counter(os.getpriority(os.PRIO_PROCESS, thread.id) for thread in trainer.threads())

    assert trainer.nice() == os.nice(0)
    assert niceness_counts[min(os.nice(0) + BACKGROUND_NICENESS, 19)] >= 3  # Training, its steps and the compiler.


def test_new_server_has_the_model_although_the_trainer_is_paused(node):
    node.find_child("trainer").suspend()
    for _ in range(2):
        (server := node.find_child("server")).kill()
        wait_until(lambda server=server: has_ended(server))
        assert node.is_ready()
        assert node.client.predict("beam", INPUTS)[1].shape == (3, 4)

    node.process.terminate()
    assert node.process.wait(TIMEOUT_SECONDS) == 0


def test_model_that_learned_deleted_samples_ends_without_a_trainer(node):
    node.client.delete_samples(SampleSelection())
    node.kill_trainer_without_restart()

    wait_until(lambda: not node.is_ready())
    with pytest.raises(NodeRequestError, match="503"):
        node.client.predict("beam", INPUTS)


def test_model_that_learned_deleted_samples_ends_while_the_trainer_is_paused(node):
    node.client.delete_samples(SampleSelection())
    node.find_child("trainer").suspend()

    wait_until(lambda: not node.is_ready())


def test_status_and_pin_after_a_restart_of_the_trainer_agree_with_the_predictions(tmp_path):
    fleet = replace(build_config(tmp_path).fleet, round_seconds=3)  # The previous model answers for 10 rounds.
    with ThreadPoolExecutor(1) as thread, SupervisedNode(tmp_path, fleet=fleet) as node:
        node.train_model()
        wait_until(node.is_ready)
        node.wait_for_programs()
        node.kill_trainer_without_restart()
        pin = thread.submit(create_client(node.config).pin_model)
        psutil.Process(node.process.pid).resume()
        status = node.client.get_status()
        assert (status["is_ready"], status["unavailable_tasks"]) == (True, [])
        assert node.client.predict("beam", INPUTS)[0] >= status["round"]
        assert pin.result() == node.client.get_status()["pinned_round"]


def test_watchdog_is_fed_by_the_main_process_until_a_child_hangs(tmp_path):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        name = f"sheafmesh-test-supervisor-{os.getpid()}"
        manager.bind(f"\0{name}")
        manager.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
        node = SupervisedNode(tmp_path)
        node.process = node.create_process(env=os.environ | {"NOTIFY_SOCKET": f"@{name}", "WATCHDOG_USEC": "400000"})
        try:
            wait_until(node.client.get_status)
            for role in ("trainer", "server"):
                manager.settimeout(TIMEOUT_SECONDS)
                for _ in range(3):
                    message, [(*_, credentials)], *_ = manager.recvmsg(100, socket.CMSG_SPACE(12))
                    assert (message, struct.unpack("3i", credentials)[0]) == (b"WATCHDOG=1", node.process.pid)
                node.find_child(role).suspend()
                manager.settimeout(2)
                with pytest.raises(TimeoutError):
                    for _ in range(200):
                        manager.recv(100)
                node.find_child(role).resume()
        finally:
            node.kill_process()


def test_watchdog_is_fed_during_a_long_first_start(tmp_path):
    fleet = build_config(tmp_path).fleet
    position = replace(fleet.encoders["position"], factory=f"{__name__}:block_process", arguments={})
    node = SupervisedNode(tmp_path, fleet=replace(fleet, encoders=fleet.encoders | {"position": position}))
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        name = f"sheafmesh-test-first-start-{os.getpid()}"
        manager.bind(f"\0{name}")
        manager.settimeout(TIMEOUT_SECONDS)
        node.process = node.create_process(env=os.environ | {"NOTIFY_SOCKET": f"@{name}", "WATCHDOG_USEC": "400000"})
        try:
            assert [manager.recv(100) for _ in range(3)] == [b"WATCHDOG=1"] * 3
        finally:
            node.kill_process()


def test_unit_leaves_the_children_and_the_devices_to_the_node():
    lines = (Path(__file__).parents[2] / "deploy/sheafmesh.service").read_text().splitlines()

    assert {"NotifyAccess=main", "KillMode=mixed", "OOMPolicy=continue"} <= set(lines)
    assert not any(line.startswith(("PrivateDevices", "DevicePolicy")) for line in lines)


def test_request_that_needs_pytorch_waits_for_the_next_trainer_and_no_child_outlives_the_supervisor(tmp_path):
    fleet = build_config(tmp_path).fleet
    position = replace(fleet.encoders["position"], factory=f"{__name__}:BranchingEncoder", arguments={})
    with SupervisedNode(tmp_path, fleet=replace(fleet, encoders=fleet.encoders | {"position": position})) as node:
        node.train_model()
        old_round = node.client.predict("beam", INPUTS)[0]
        (trainer := node.find_child("trainer")).kill()
        wait_until(lambda: has_ended(trainer))
        assert node.client.predict("beam", INPUTS)[0] >= old_round
        children = psutil.Process(node.process.pid).children()
    wait_until(lambda: all(map(has_ended, children)))


def test_node_whose_first_trainer_is_stuck_refuses_connections_and_ends_on_sigterm(tmp_path):
    fleet = build_config(tmp_path).fleet
    position = replace(fleet.encoders["position"], factory=f"{__name__}:block_process", arguments={})
    node = SupervisedNode(tmp_path, fleet=replace(fleet, encoders=fleet.encoders | {"position": position}))
    with node.create_process(stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline() == b"blocked\n"
            with pytest.raises(ConnectionRefusedError):
                node.send_request("GET", "/v2/health/live")
            process.terminate()
            assert process.wait(TIMEOUT_SECONDS) == 0
        finally:
            process.kill()


@pytest.mark.parametrize("shape", [(18, 32, 3), (3, 18, 32), (18, 32)])
def test_server_answers_the_first_image_without_a_trainer(tmp_path, shape):
    fleet = replace(build_config(tmp_path).fleet, encoders={"camera": EncoderDefinition(input_shape=shape)})
    images = np.random.default_rng(0).integers(256, size=(24, *shape), dtype=np.uint8)
    with SupervisedNode(tmp_path, fleet=fleet, sensors=("camera",), tasks=("beam",)) as node:
        node.client.ingest({"id": np.arange(24).astype(str), "camera": images, "beam": np.arange(24) % 4})
        wait_until(node.is_ready)
        node.wait_for_programs()
        node.kill_trainer_without_restart()

        assert node.client.predict("beam", {"camera": images[:2]})[1].shape == (2, 4)


def test_bad_input_of_the_trainer_ends_the_node_with_status_2(tmp_path):
    process = SupervisedNode(tmp_path, validation_file=os.devnull).create_process(stderr=subprocess.PIPE, text=True)

    assert process.communicate(timeout=TIMEOUT_SECONDS)[1].splitlines()[-1].startswith("error: node node-a: ")
    assert process.returncode == 2
