"""Each command that runs a model imports the user's modules with the same seeds."""

import subprocess
import sys
from pathlib import Path

import tomli_w

from sheafmesh.config.loading import read_toml

# It ends the process at its first import, which draws the constant.
MODULE_SOURCE = """
import os, numpy, torch
print(torch.randn(4).tolist(), numpy.random.rand(), flush=True)
os._exit(0)
"""


def test_module_with_a_task_and_an_encoder_draws_the_same_constants_in_each_command(run_command, monkeypatch):
    run_command("enroll fleet inventory.csv")
    Path("user_module.py").write_text(MODULE_SOURCE)
    Path("samples.csv").write_text("x,y,beam\n0,0,0\n")
    monkeypatch.setenv("PYTHONPATH", str(Path.cwd()), prepend=":")
    config_path = min(Path("fleet").rglob("node.toml"))
    fleet_path = config_path.with_name("fleet.toml")
    fleet = read_toml(fleet_path)
    for definition in (*fleet["encoders"].values(), *fleet["tasks"].values()):
        definition["factory"] = "user_module:build"
    fleet_path.write_text(tomli_w.dumps(fleet))

    outputs = {
        subprocess.run(
            [sys.executable, "-m", "sheafmesh", command, config_path, *arguments], capture_output=True, check=False
        ).stdout
        for command, *arguments in (["node"], ["export"], ["evaluate", "samples.csv"])
    }

    assert len(outputs) == 1
    assert outputs.pop().startswith(b"[")
