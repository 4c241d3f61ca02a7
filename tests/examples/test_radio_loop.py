import re
import subprocess
import sys
from pathlib import Path

import numpy as np

SCRIPT_PATH = Path(__file__).parents[2] / "examples" / "radio_loop" / "run.py"
DRIVE_COUNT, FRAME_COUNT = 50, 60


def write_recording(directory, number):
    """Write drives along a road, in the files of a DeepSense 6G scenario."""
    rng, row_count = np.random.default_rng(number), DRIVE_COUNT * FRAME_COUNT
    offsets = np.tile(np.linspace((-20, 15), (20, 15), FRAME_COUNT), (DRIVE_COUNT, 1)) + rng.normal(size=(row_count, 2))
    angles = np.arctan2(offsets[:, 1:], offsets[:, :1]) / np.pi * 64 + number
    fields = {
        "unit1_pwr_60ghz": 0.05 + 0.2 * np.exp(-np.square(np.arange(64) - angles) / 32),
        "unit1_loc": np.zeros((row_count, 2)),
        "unit2_loc": offsets / 111_000,
        "seq_index": np.arange(row_count) // FRAME_COUNT,
    }
    for name, values in fields.items():
        np.save(directory / f"scenario{number}_{name}_1-{row_count}.npy", values)


def test_radios_learn_to_measure_few_beams(tmp_path):
    for number in (1, 2):
        write_recording(tmp_path, number)

    command = [sys.executable, SCRIPT_PATH, tmp_path, tmp_path / "fleet"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=600)

    assert result.returncode == 0, result.stdout + result.stderr
    rows = re.findall(r"second half: ([\d.]+)% within 1 dB from ([\d.]+) of 64 beams", result.stdout)
    assert len(rows) == 2
    for percent, measured_count in rows:
        assert float(percent) > 90, result.stdout
        assert float(measured_count) < 32, result.stdout
