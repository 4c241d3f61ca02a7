import subprocess
import sys

import torch
from torch import nn

from sheafmesh.model.recomputation import run_recomputed_pass


def test_outputs_gradients_and_random_state_equal_those_of_plain_passes():
    results = []
    for run_pass in (run_recomputed_pass, lambda module, rows: module(rows)):
        torch.manual_seed(0)
        module = nn.Sequential(nn.Linear(5, 8), nn.BatchNorm1d(8), nn.Dropout(), nn.Linear(8, 3))
        outputs = torch.cat([run_pass(module, rows) for rows in torch.randn(3, 4, 5)])
        outputs.square().sum().backward()
        results.append([outputs, torch.rand(1), *(parameter.grad for parameter in module.parameters())])
    torch.testing.assert_close(*results)


def test_pass_imports_neither_dynamo_nor_sympy():
    script = (
        "import sys, torch; from sheafmesh.model.recomputation import run_recomputed_pass;"
        "run_recomputed_pass(torch.nn.Linear(2, 2), torch.ones(2, 2)).sum().backward();"
        "assert not {'torch._dynamo', 'sympy'} & sys.modules.keys()"
    )
    subprocess.run([sys.executable, "-c", script], check=True)
