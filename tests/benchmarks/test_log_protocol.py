import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]


def test_protocol_benchmark_counts_the_contributions_of_a_small_fleet():
    command = [sys.executable, "-m", "benchmarks.log_protocol", "scenarios/demo.toml", "--rounds", "30"]
    output = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, check=True).stdout
    words = output.splitlines()[-1].split()
    assert 0.5 < float(words[words.index("counted") + 1]) < 1.5
