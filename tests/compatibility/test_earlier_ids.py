"""A row is its stored sample, although release 0.3.0 read another id from its file."""

import pytest
from msgspec.structs import replace

from sheafmesh.migrations.database import open_store
from tests.data.support import build_batch
from tests.storage.old_formats import (
    derive_old_ids,
    downgrade_database,
)
from tests.support import CONFIG

BATCH = build_batch([[0.5], [1.5], [1.5], [2.5], [2.5]])
DELETED_COUNT = 2


@pytest.mark.parametrize("id_format", ["{:.18e}", "{:.1f}", "{} ", None])
def test_repeated_ingest_adds_only_rows_with_new_ids(tmp_path, id_format):
    earlier_ids = list(map(id_format.format, range(5))) if id_format else derive_old_ids(BATCH)
    with open_store(config := replace(CONFIG, data_directory=str(tmp_path))) as store:
        store.add_samples(earlier_ids[DELETED_COUNT:], BATCH.select_rows(slice(DELETED_COUNT, None)))
        downgrade_database(store, 3, earlier_ids[:DELETED_COUNT], BATCH.array_names)
    with open_store(config) as store:
        for _ in range(2):
            receipt = store.add_samples(list("01234"), BATCH)
            assert (receipt.previously_deleted_count, receipt.duplicate_count) == (2, 3)
        store.add_samples(list("56789"), BATCH)
        assert store.load_sample_ids() == earlier_ids[DELETED_COUNT:] + list("56789")
