"""A fleet file of release 0.3.0, which has no `strict_input`, accepts the input that it did."""

import numpy as np
import pytest
import torch

from sheafmesh.config import AdapterDefinition, NodeConfig
from sheafmesh.config.loading import load_fleet_definition
from sheafmesh.config.tables import format_toml
from sheafmesh.data.adapters import get_adapter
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


def test_linear_powers_that_release_0_3_0_took_need_no_unit(tmp_path):
    powers = 20 + 60 * POWERS

    labels = get_tasks(load_config(tmp_path))["beam"].convert_labels(powers)

    np.testing.assert_allclose(labels, powers / powers.max(axis=1, keepdims=True))


def test_adapter_that_release_0_3_0_took_still_resamples(tmp_path):
    adapter = get_adapter(load_config(tmp_path, adapters={"lidar": AdapterDefinition(input_shape=(6,))}), "lidar")

    assert adapter(torch.arange(6.0)[None]).tolist() == [[0.5, 2.5, 4.5]]


def test_rewritten_fleet_file_has_no_key_that_release_0_3_0_refuses(tmp_path):
    assert "strict_input" not in format_toml(load_config(tmp_path).fleet)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-existing-fleet-keeps-old-rules.md")
def test_positive_decibels_are_not_read_as_linear_powers(tmp_path):
    linear = 0.01 + POWERS

    labels = get_tasks(load_config(tmp_path))["beam"].convert_labels(60 + 10 * np.log10(linear))

    np.testing.assert_allclose(labels, linear / linear.max(axis=1, keepdims=True), atol=1e-4)
