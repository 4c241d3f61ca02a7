import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]


def run_benchmark(*arguments):
    """Return the words of each line."""
    command = [sys.executable, "-m", "benchmarks.log_protocol", *arguments]
    output = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, check=True).stdout
    return [line.split() for line in output.splitlines()]


def list_figures(rows, title, name):
    return [float(words[words.index(name) + 1]) for words in rows if words[0] == title and name in words]


def test_protocol_benchmark_counts_the_contributions_of_a_small_fleet():
    fractions = list_figures(run_benchmark("scenarios/demo.toml", "--rounds", "10"), "total", "counted")
    assert 0.5 < min(fractions) <= max(fractions) < 1.5


def test_engine_only_benchmark_heals_a_district_by_snapshots():
    arguments = ["benchmarks/protocol_model/district.toml", "--engine-only", "--node-count", "40", "--rounds", "30"]
    rows = run_benchmark(*arguments, "--partition", "west", "0", "9", "--snapshot-index", "8")
    assert min(list_figures(rows, "during", "agreed")) < 0.95
    assert list_figures(rows, "after", "snapshot_downloads")[0] > 0
    assert min(list_figures(rows, "after", "agreed")) > 0.9  # 20 rounds after the heal, of the bound's 23.
