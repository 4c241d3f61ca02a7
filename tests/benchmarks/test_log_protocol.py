import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]


def test_protocol_benchmark_counts_the_contributions_of_a_small_fleet():
    command = [sys.executable, "-m", "benchmarks.log_protocol", "scenarios/demo.toml", "--rounds", "30"]
    output = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, check=True).stdout
    words = output.splitlines()[-1].split()
    assert 0.5 < float(words[words.index("counted") + 1]) < 1.5


def test_engine_only_benchmark_heals_a_district_by_snapshots():
    command = [
        sys.executable,
        "-m",
        "benchmarks.log_protocol",
        "benchmarks/protocol_model/district.toml",
        "--engine-only",
    ]
    command += ["--node-count", "40", "--partition", "west", "0", "9", "--snapshot-index", "8", "--rounds", "30"]
    output = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, check=True).stdout
    shares = [float(words[words.index("agreed") + 1]) for words in map(str.split, output.splitlines())]
    assert shares[1] < 0.9 < shares[-1]  # The last row ends 20 rounds after the heal, of the bound's 23.
