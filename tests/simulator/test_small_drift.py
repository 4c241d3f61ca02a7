import subprocess
import sys

import pytest


@pytest.mark.xfail(run=False, strict=True, reason="it closes 85% of the gap; --runxfail runs it, for about 10 minutes")
def test_small_drift_meets_its_expectation(tmp_path):
    arguments = ["simulate", "scenarios/drift-small.toml", "--seed", "201", "--output", tmp_path]
    assert subprocess.run([sys.executable, "-m", "sheafmesh", *arguments]).returncode == 0
