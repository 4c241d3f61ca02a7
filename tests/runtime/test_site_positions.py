"""A declaration keeps its position among the samples that return after a wipe, whichever part of them does."""

import numpy as np
import pytest

from sheafmesh.config.site_changes import SiteChange
from sheafmesh.runtime.daemon.site_file import DeclarationLocator, create_declaration
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.sources import Source
from sheafmesh.storage.types import SampleBatch

EARLIER_ROW_COUNT, ROW_COUNT = 300, 340
RNG = np.random.default_rng(0)
# The keys of all rows, and how many earlier rows may count as later ones.
KEYS = {
    "source": (None, 0),
    "numbers": (list(map(str, range(ROW_COUNT))), 0),
    "jump": (list(map(str, [*range(200), *range(1000, 1100), *range(200, 240)])), 0),
    "times": ([f"frame-{1_700_000_000_000 + 97 * number}" for number in range(ROW_COUNT)], 0),
    "shuffled": (list(map(str, RNG.permutation(ROW_COUNT))), EARLIER_ROW_COUNT // 32),
    "random": ([RNG.bytes(8).hex() for _ in range(ROW_COUNT)], EARLIER_ROW_COUNT // 32),
}


def add_rows(store, sample_ids, start, stop, arrival_time):
    batch = SampleBatch({"position": np.c_[start:stop] / 7}, {"speed": np.ones((stop - start, 1), np.float32)})
    keys = sample_ids[start:stop] if sample_ids else Source("log", start)
    store.add_samples(keys, batch, arrival_time=arrival_time)


@pytest.mark.parametrize("returned_count", [1, 37, 150, 290, EARLIER_ROW_COUNT])
@pytest.mark.parametrize("kind", KEYS)
def test_returned_samples_precede_the_change_and_later_ones_follow_it(kind, returned_count):
    (sample_ids, max_error), store, wiped_store = KEYS[kind], MemoryStore(), MemoryStore()
    add_rows(store, sample_ids, 0, EARLIER_ROW_COUNT, arrival_time=10.0)
    declaration = create_declaration(store, SiteChange(id="move", kind="antenna", time=20.0))
    locator = DeclarationLocator(wiped_store)

    for start, stop in ((0, 1), (1, returned_count), (EARLIER_ROW_COUNT, ROW_COUNT)):
        add_rows(wiped_store, sample_ids, start, stop, arrival_time=30.0)
        (located,) = locator.locate_declarations([declaration])

    assert returned_count - max_error <= max(located.first_sequence - 1, 0) <= returned_count
