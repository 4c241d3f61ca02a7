import re
import subprocess
import sys
from pathlib import Path

SCRIPT_PATH = Path(__file__).parents[2] / "examples" / "small_cnn" / "run.py"


def test_example_trains_serves_and_exports(tmp_path):
    result = subprocess.run(
        [sys.executable, SCRIPT_PATH, tmp_path / "fleet"], capture_output=True, text=True, timeout=300
    )

    assert result.returncode == 0, result.stdout + result.stderr
    rows = re.findall(r"^(\w+): top-1 (\d+)% of (\d+) beams$", result.stdout, re.MULTILINE)
    assert [(name, int(count)) for name, _, count in rows] == [("north", 32), ("south", 16), ("exported", 32)]
    for _, percent, beam_count in rows:
        assert int(percent) > 4 * 100 / int(beam_count), result.stdout
