"""A copy of `node.toml` has the same files as a new node, and a stopped node does not answer at `http_address`."""

import shutil

import pytest

from sheafmesh.config import load_node_config
from tests.cli.test_copied_config import COPY_PATH, INSTALLED_PATH, enroll_node
from tests.runtime.support import NodeProcess, find_free_address


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-copied-config-hides-node.md")
@pytest.mark.parametrize("copy_path", [COPY_PATH, "copy/node.toml"])
def test_ingest_refuses_a_copied_config_while_the_node_is_stopped(run_command, copy_path):
    enroll_node(run_command, find_free_address())
    shutil.copytree("fleet/nodes/roof", "copy")
    with NodeProcess(load_node_config(INSTALLED_PATH)):
        run_command(f"ingest {INSTALLED_PATH} 1.npz")

    run_command(f"ingest {copy_path} 2.npz", expected_status=2)
