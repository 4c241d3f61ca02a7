"""The paths of the files that a node keeps beside its identity, where they outlast a wipe or a restore."""

from pathlib import Path

from sheafmesh.config.schema import NodeConfig


def get_identity_path(config: NodeConfig) -> Path:
    """`load_node_config` makes `identity_file` absolute. A relative one is taken as a sibling of the data directory."""
    return Path(config.data_directory).parent / config.identity_file


def get_external_path(config: NodeConfig, extension: str) -> Path:
    """Return the path of `identity_file` with a further `extension`."""
    return Path(f"{get_identity_path(config)}.{extension}")
