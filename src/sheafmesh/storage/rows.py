"""A row of a batch in its stored form."""

from typing import NamedTuple

from sheafmesh.storage.fingerprints import ReadingHashes, hash_readings
from sheafmesh.storage.sample_encoding import StoredSample
from sheafmesh.storage.sample_history import SampleHistory


class Row(NamedTuple):
    """The row at index `number` of a batch. `value` encodes `sample`."""

    number: int
    sample_id: str
    value: bytes
    sample: StoredSample
    readings: ReadingHashes

    def get_readings(self, history: SampleHistory) -> ReadingHashes:
        """Return the hashes of the row's readings in the precision of `history`."""
        return hash_readings(self.sample, is_rounded=True) if history.is_rounded else self.readings
