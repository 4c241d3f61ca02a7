import subprocess
import sys


def test_command_line_loads_no_blas_before_a_command_can_limit_its_threads():
    script = "import sys, sheafmesh.cli; print(sorted({'numpy', 'torch'} & set(sys.modules)))"
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "[]\n"


def test_ingest_does_not_load_pytorch():
    """That would take most of the time of a small file."""
    script = "import sys, sheafmesh.runtime.ingestion; print('torch' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "False\n"
