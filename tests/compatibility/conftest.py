import json
import tarfile
from pathlib import Path

import pytest

from sheafmesh.config import load_node_config
from sheafmesh.migrations.fleets import upgrade_config


@pytest.fixture
def release():
    return "0.1.0"


@pytest.fixture
def nodes(tmp_path, release):
    """Each node's configuration, and what `release` read from its data directory."""
    with tarfile.open(Path(__file__).with_name(f"release-{release}.tar.xz")) as archive:
        archive.extractall(tmp_path, filter="data")
    return {
        directory.name: (
            upgrade_config(load_node_config(directory / "node.toml")),
            json.loads((directory / "expected.json").read_text()),
        )
        for directory in (tmp_path / "nodes").iterdir()
    }
