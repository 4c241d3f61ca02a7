"""A node with its own virtual environment, which pip upgrades, and with generated samples."""

import os
import shutil
import subprocess
import sys
import sysconfig
import time
import urllib.request
import venv
from pathlib import Path

import numpy as np

from sheafmesh.runtime.client import NodeClient

BEAM_COUNT = 32
RADAR_SIZE = 16
CAMERA_SHAPE = (1, 4, 16)
TEST_ROW_COUNT = 2_000
START_TIMEOUT_SECONDS = 180


class Installation:
    """A virtual environment with one wheel and `user_code`. The dependencies are those of the running interpreter."""

    def __init__(self, directory, wheel_path):
        venv.create(directory, symlinks=True)
        self.command, self._python = directory / "bin" / "sheafmesh", directory / "bin" / "python"
        (packages,) = directory.glob("lib/*/site-packages")
        self.install_wheel(wheel_path)
        (packages / "dependencies.pth").write_text(sysconfig.get_path("purelib"))
        shutil.copy(Path(__file__).with_name("user_code.py"), packages)

    def install_wheel(self, wheel_path):
        pip = [sys.executable, "-m", "pip", "--python", self._python, "--disable-pip-version-check"]
        subprocess.run([*pip, "install", "--quiet", "--no-deps", "--force-reinstall", wheel_path], check=True)

    def run_command(self, *arguments, expected_status=0):
        result = subprocess.run([self.command, *map(str, arguments)], capture_output=True, text=True, check=False)
        if result.returncode != expected_status:
            raise RuntimeError(f"{result.args} exited with {result.returncode}: {result.stdout}{result.stderr}")
        return result.stdout


class InstalledNode:
    def __init__(self, node_id, fleet_directory, port, installation, sensors, tasks, rng):
        self.id, self.port, self.installation, self.sensors, self.tasks = node_id, port, installation, sensors, tasks
        self.directory = fleet_directory / "nodes" / node_id
        self.config_path = self.directory / "node.toml"
        self.client = NodeClient(f"127.0.0.1:{port}")
        self.has_adapter, self.process, self._rng = False, None, rng
        self._test_seed = int(rng.integers(2**32))

    def create_samples(self, row_count, rng=None):
        """Return the arrays of the node's sensors and tasks. Each is a noisy function of a vehicle's bearing."""
        rng = rng or self._rng
        bearing, distance = rng.uniform(0.3, 2.8, (row_count, 1)), rng.uniform(0.5, 1, (row_count, 1))
        profile = np.exp(-((np.linspace(0, np.pi, RADAR_SIZE) - bearing) ** 2) / 0.08)
        radar = 1e-7 * np.exp(4 * profile + rng.normal(0, 0.7, profile.shape))
        camera = 60 + 120 * profile[:, None, None] + rng.normal(0, 40, (row_count, *CAMERA_SHAPE))
        arrays = {
            "position": distance * np.hstack([np.cos(bearing), np.sin(bearing)]) + rng.normal(0, 0.04, (row_count, 2)),
            "profile": profile + rng.normal(0, 0.2, profile.shape),
            "radar": 1000 * radar[:, ::-1] if self.has_adapter else radar,
            "camera": camera.clip(0, 255).astype(np.uint8),
            "beam": (bearing[:, 0] / np.pi * BEAM_COUNT).astype(int),
            "heading": np.degrees(2 * bearing) - 180,
        }
        return {name: arrays[name] for name in (*self.sensors, *self.tasks)}

    def predict_test_rows(self):
        """Return the round that answered, the outputs of all tasks, and the percentage of them that is accurate."""
        test = self.create_samples(TEST_ROW_COUNT, np.random.default_rng(self._test_seed))
        answers = {task: self.client.predict(task, {name: test[name] for name in self.sensors}) for task in self.tasks}
        hits = [abs(answers["beam"][1].argmax(axis=1) - test["beam"]) <= 1]
        if "heading" in answers:
            hits.append(abs(answers["heading"][1] - test["heading"])[:, 0] <= 10)
        return answers["beam"][0], np.hstack([outputs for _, outputs in answers.values()]), 100 * np.mean(hits)

    def start_process(self):
        environment = os.environ | {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
        with (self.directory / "node.log").open("a") as log:
            command = [self.installation.command, "node", self.config_path]
            self.process = subprocess.Popen(command, stderr=log, env=environment)

    def stop_process(self):
        self.process.terminate()
        self.process.wait()

    def wait_until_ready(self):
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while time.monotonic() < deadline and self.process.poll() is None:
            try:
                return urllib.request.urlopen(f"{self.client.url}/v2/health/ready", timeout=10).close()
            except OSError:
                time.sleep(0.2)
        raise RuntimeError(f"node {self.id} exited or timed out; see {self.directory / 'node.log'}")
