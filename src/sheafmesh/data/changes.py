"""Selects what a running node's buffer needs after a write to the store."""

from dataclasses import replace

from sheafmesh.config import NodeConfig
from sheafmesh.data.loading import load_extended_samples
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.store import SampleReceipt, Store
from sheafmesh.storage.types import SampleBatch

# The stored arrays of extended samples may be far larger than the request. Only a reload bounds their memory.
MAX_EXTENDED_BYTES = 2**25


def load_changed_samples(config: NodeConfig, store: Store, receipt: SampleReceipt) -> SampleBatch | None:
    """Return the added and the extended samples of `receipt`, or None if the buffer must be reloaded."""
    added = receipt.added
    if receipt.needs_reload:
        return None
    if not receipt.extended_sequences:
        return added
    changed = {*receipt.extended_sequences, *(() if added.sequences is None else added.sequences.tolist())}
    sequences = sorted(sequence for sequence in changed if sequence >= added.first_stored_sequence)
    try:
        if store.measure_samples(sequences) > MAX_EXTENDED_BYTES:
            return None
        batch = load_extended_samples(config, store, sequences)
    except StorageError:  # The write is durable, so only the reload may fail.
        return None
    return replace(batch, first_stored_sequence=added.first_stored_sequence) if len(batch) else None
