import sys
from pathlib import Path

import pytest

from sheafmesh.cli import main
from tests.cli.test_operator_commands import INVENTORY


@pytest.fixture
def run_command(tmp_path, monkeypatch, capsys):
    """Return a function that runs a command line beside a new fleet and returns its output."""

    def run_arguments(command_line, expected_status=0, returns_stderr=False):
        monkeypatch.setattr(sys, "argv", ["sheafmesh", *command_line.split()])
        with pytest.raises(SystemExit) as exit_info:
            main()
        output = capsys.readouterr()
        assert exit_info.value.code == expected_status, output
        return output.err if expected_status or returns_stderr else output.out

    monkeypatch.chdir(tmp_path)
    Path("inventory.csv").write_text(INVENTORY)
    run_arguments("init fleet --sensor radar=2x3 --sensor position=2 --round-seconds 0.5")
    return run_arguments
