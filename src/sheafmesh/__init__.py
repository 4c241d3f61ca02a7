"""A serverless training mesh for wireless edge nodes.

The public API is the `sheafmesh` command, the names below and `sheafmesh.runtime.client`. All else is internal.
Importing this package loads neither NumPy nor PyTorch.
"""

from sheafmesh.config import FleetDefinition, InputError, NodeConfig, Peer, load_fleet_definition, load_node_config

__all__ = ["FleetDefinition", "InputError", "NodeConfig", "Peer", "load_fleet_definition", "load_node_config"]
