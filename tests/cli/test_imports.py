import subprocess
import sys


def test_command_line_loads_no_blas_before_a_command_can_limit_its_threads():
    script = "import sys, sheafmesh.cli; print(sorted({'numpy', 'torch'} & set(sys.modules)))"
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "[]\n"
