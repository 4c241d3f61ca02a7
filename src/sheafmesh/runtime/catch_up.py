"""A restored disk says that its model serves, until the node's first commit. Only the running node knows better."""

from contextlib import suppress
from pathlib import Path

from sheafmesh.config import InputError, NodeConfig
from sheafmesh.runtime.client import NodeRequestError, create_client
from sheafmesh.storage.schema import DATABASE_FILENAME


def verify_caught_up(config: NodeConfig) -> None:
    """Raise `ValueError` if the node runs, and answers no prediction because it catches up with its peers."""
    is_catching_up = False
    if Path(config.data_directory, f"{DATABASE_FILENAME}-shm").exists():  # A clean stop deletes it.
        with suppress(NodeRequestError, InputError, OSError):  # The disk decides for a node that cannot be asked.
            client = create_client(config)
            # Unlike the status, the index does not wait for a paused trainer.
            if not client.request_json("POST", "/v2/repository/index", b'{"ready": true}'):
                is_catching_up = client.get_status()["is_catching_up"]
    if is_catching_up:
        raise ValueError("it serves no model; let it catch up with its peers")
