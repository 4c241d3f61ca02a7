"""A fleet file of release 0.3.0, which has no `strict_input`, follows the current rules."""

import numpy as np
import pytest
import torch

from sheafmesh.config import AdapterDefinition, NodeConfig
from sheafmesh.config.loading import load_fleet_definition
from sheafmesh.data.adapters import get_adapter
from sheafmesh.migrations.definitions import declare_mixed_columns
from sheafmesh.tasks import get_tasks
from tests.tasks.test_beam_powers import POWERS

FLEET_TEXT = f"""
format_version = 3
name = "test"
authority_key = "{"ab" * 32}"
epoch_unix_seconds = 0
encoders.lidar.input_shape = [3]
"""


def load_config(directory, **fields):
    (path := directory / "fleet.toml").write_text(FLEET_TEXT)
    fleet = load_fleet_definition(path)
    return NodeConfig(id="node", fleet=fleet, sensors=("lidar",), tasks=("beam",), beam_count=32, **fields)


def test_adapter_that_release_0_3_0_took_still_resamples(tmp_path):
    adapters = {"lidar": AdapterDefinition(input_shape=(6,))}
    with pytest.raises(ValueError, match="mixes_columns"):
        get_adapter(config := load_config(tmp_path, adapters=adapters), "lidar")
    adapter = get_adapter(
        load_config(tmp_path, adapters=declare_mixed_columns(adapters, config.fleet.encoders)), "lidar"
    )

    assert adapter(torch.arange(6.0)[None]).tolist() == [[0.5, 2.5, 4.5]]


def test_positive_decibels_are_not_read_as_linear_powers(tmp_path):
    with pytest.raises(ValueError, match="power_unit"):
        get_tasks(load_config(tmp_path))["beam"].convert_labels(60 + 10 * np.log10(0.01 + POWERS))
