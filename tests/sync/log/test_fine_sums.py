import numpy as np
import pytest

from sheafmesh.sync.log.entry import Entry, EntryFields
from sheafmesh.sync.log.store import ObjectStore
from sheafmesh.sync.log.sums import Accumulator, Part
from sheafmesh.sync.lowrank import FactorCodec

FACTOR_BYTES = 700


@pytest.mark.parametrize(
    ("contributor_count", "free_bytes", "max_bytes"),
    [(1, 20_000, 700), (4, 20_000, 1050), (16, 20_000, 1400), (900, 20_000, 1540), (16, 1000, 1000), (16, -50, 700)],
)
def test_sum_grows_with_its_contributors_within_the_free_budget(contributor_count, free_bytes, max_bytes):
    codec = FactorCodec(((40, 129), (40, 41)))
    accumulator = Accumulator(ObjectStore(codec), max_stale_rounds=3, noise_rng=np.random.default_rng(0))
    fields = EntryFields(index=1, next_factor_bytes=FACTOR_BYTES)
    entry = Entry.create(fields)
    delta = np.random.default_rng(0).normal(0, 0.01, codec.parameter_count).astype(np.float32)
    accumulator.add_part(Part(entry, delta, None, contributor_count, contributor_count, 0))
    assert 0.9 * max_bytes < len(accumulator.take_sum(entry, free_bytes).factor) <= max_bytes
