"""The deletions of two copies of a store from before release 0.4.0 have records of their own."""

import shutil

from sheafmesh.storage.disk import DiskStore
from tests.runtime.support import build_config
from tests.storage.old_formats import convert_to_version_3
from tests.storage.test_corrections import SAMPLE_IDS, SAMPLES, load_beams


def replace_old_store(config, deleted_rows):
    """Create a store of format 3 that has had four samples."""
    shutil.rmtree(config.data_directory, ignore_errors=True)
    rows = [row for row in range(4) if row not in deleted_rows]
    with DiskStore(config) as store:
        store.add_samples([SAMPLE_IDS[row] for row in rows], SAMPLES.select_rows(rows))
        convert_to_version_3(store, config, [SAMPLE_IDS[row] for row in deleted_rows])


def test_deletion_outlasts_the_upgrade_of_a_copy_with_another_deletion(tmp_path):
    config = build_config(tmp_path)
    for deleted_rows, expected_rows in (([0], [1, 2, 3]), ([1], [2, 3]), ([], [2, 3])):
        replace_old_store(config, deleted_rows)
        assert list(load_beams(config)) == [SAMPLE_IDS[row] for row in expected_rows]
