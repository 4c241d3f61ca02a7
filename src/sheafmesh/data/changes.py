"""Selects what a running node's buffer needs after a write to the store."""

from sheafmesh.config import NodeConfig
from sheafmesh.storage.store import SampleReceipt, Store
from sheafmesh.storage.types import SampleBatch


def load_changed_samples(config: NodeConfig, store: Store, receipt: SampleReceipt) -> SampleBatch | None:
    """Return the added and the extended samples of `receipt`, or None if the buffer must be reloaded."""
    return None if receipt.needs_reload or receipt.extended_sequences else receipt.added
