"""An earlier format does not say whether a pinned model was fitted before a withdrawal."""

import pytest
from msgspec.structs import replace

from sheafmesh.migrations.database import open_store
from sheafmesh.storage import schema
from tests.storage.test_deletion import delete_as_format_version_2
from tests.support import CONFIG, create_samples


@pytest.mark.parametrize(("withdrawn_count", "expected_round"), [(0, 0), (5, None)])
def test_migration_counts_earlier_withdrawals_against_a_pin(tmp_path, withdrawn_count, expected_round):
    config = replace(CONFIG, data_directory=str(tmp_path))
    with open_store(config) as store:
        store.add_samples(*create_samples(20))
        with store._begin_write() as manifest:
            manifest.withdrawn_sample_count = withdrawn_count
        delete_as_format_version_2(store, tmp_path / schema.DATABASE_FILENAME, withdrawn_count)

    with open_store(config) as store:
        assert store.manifest.pin_refitted_round == expected_round
