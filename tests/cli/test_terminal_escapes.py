"""A name from a sample file stays text on the terminal."""

import subprocess
import sys

import numpy as np
import pytest

from tests.cli.test_upgrades import enroll_addresses
from tests.runtime.support import find_free_address


@pytest.mark.parametrize("filename", ["samples.csv", "samples.npz"])
def test_ingest_prints_no_escape_sequence_from_a_file(tmp_path, filename):
    enroll_addresses(tmp_path, [find_free_address()])
    (tmp_path / "samples.csv").write_text("id,position_0,position_1,beam,\x1b[2Jextra\na,0.5,0.5,1,1\n")
    np.savez(tmp_path / "samples.npz", **{"\x1b[2Jextra": np.array([None])})
    command = [sys.executable, "-m", "sheafmesh", "ingest", tmp_path / "nodes/n0/node.toml", tmp_path / filename]
    output = subprocess.run(command, capture_output=True, text=True, check=False).stderr

    assert "extra" in output and "\x1b" not in output
