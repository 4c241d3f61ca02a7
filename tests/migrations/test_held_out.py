"""After an upgrade, no row that may have trained under an earlier release is scored."""

import dataclasses

import msgspec
import numpy as np
import pytest
import safetensors.numpy
from msgspec.structs import replace

from sheafmesh.data.held_out import HELD_OUT_RECORD, HeldOutState
from sheafmesh.migrations.database import open_store
from sheafmesh.migrations.held_out import derive_held_out_record, remove_markers
from sheafmesh.model.state import ModelState
from sheafmesh.storage import schema
from tests import support
from tests.model.test_validation import CONFIG, Learner, create_samples
from tests.storage.test_deletion import delete_as_format_version_2


def encode_markers(rows):
    """Return markers of release 0.4.0 for every row."""
    return np.array([np.arange(len(rows.keys)), rows.keys & np.uint64(2**24 - 1), rows.is_held_out], np.float32)


def upgrade_learner(learner, samples, format_version, has_markers=False, has_moved_blocks=False):
    """Restart `learner` on `samples`, from the records that an earlier release would have stored."""
    private = {key: learner.model.private[key] for key in ("kind", "fusion")}
    private |= {"rows/keys": encode_markers(learner.trainer.buffer.get_rows())} if has_markers else {}
    private |= {"rows/keys/moved": np.ones(2, np.float32)} if has_moved_blocks else {}
    stored = {"private": safetensors.numpy.save(private)}
    stored |= {"definition": msgspec.msgpack.encode({"format_version": format_version})} if format_version else {}
    learner.model = ModelState(learner.encoders, private)
    record = derive_held_out_record(CONFIG, stored, samples)[HELD_OUT_RECORD]
    learner.restart_trainer(samples, HeldOutState.decode_record(record))


def delete_first_rows(samples, count):
    return dataclasses.replace(samples.select_rows(slice(count, None)), is_replacement=True, withdrawn_count=count)


@pytest.mark.parametrize(
    ("format_version", "deleted_count", "flags"),
    [
        pytest.param(None, 0, (), id="0.1.0"),
        pytest.param(1, 0, (), id="0.1.0 through 0.3.0"),
        pytest.param(1, 0, (True,), id="0.1.0 through 0.4.0"),
        pytest.param(2, 3, (), id="deletion under 0.2.0"),
        pytest.param(3, 10, (), id="deletion under 0.3.0"),
        pytest.param(3, 10, (True, True), id="deletion under 0.3.0, then 0.4.0"),
    ],
)
def test_only_later_samples_are_scored_if_the_history_is_unknown(format_version, deleted_count, flags):
    samples = create_samples(1400, 0, has_sequences=True)
    learner = Learner(samples.select_rows(slice(350)))
    assert learner.train_rounds(1).task_scores
    remaining = delete_first_rows(samples.select_rows(slice(350)), deleted_count)

    upgrade_learner(learner, remaining, format_version, *flags)

    for _ in range(2):
        assert not learner.train_rounds(1).scored_rows
        learner.restart_trainer(remaining)
    learner.restart_trainer(delete_first_rows(samples, deleted_count))
    result = learner.train_rounds(1)
    assert result.task_scores["kind"].row_count >= 72
    assert result.scored_rows["kind"].numbers.min() + deleted_count >= 350


@pytest.mark.parametrize("row_count", [350, 2000])
@pytest.mark.parametrize(
    ("format_version", "deleted_count", "has_markers"), [(2, 0, False), (3, 0, False), (3, 10, True), (4, 80, True)]
)
def test_known_history_keeps_its_held_out_rows(row_count, format_version, deleted_count, has_markers):
    samples = create_samples(row_count, 0, has_sequences=True)
    learner = Learner(samples)
    before = learner.train_rounds(1).scored_rows["kind"].numbers

    upgrade_learner(learner, delete_first_rows(samples, deleted_count), format_version, has_markers)

    after = learner.train_rounds(1).scored_rows["kind"].numbers + deleted_count
    assert after.tolist() == before[before >= deleted_count].tolist()


def test_blocks_are_not_recomputed_from_a_thinned_buffer():
    samples = create_samples(2000, 0, has_sequences=True)
    learner = Learner(samples)
    learner.train_rounds(1)

    upgrade_learner(learner, samples.select_rows(np.r_[0:1000:2, 1000:2000]), format_version=3)

    assert not learner.train_rounds(1).scored_rows


def test_saved_model_loses_its_hashes_of_readings():
    private = safetensors.numpy.save({key: np.ones(3, np.float32) for key in ("kind", "rows/keys", "rows/keys/moved")})

    saved = msgspec.msgpack.decode(
        remove_markers(msgspec.msgpack.encode({"private": private, "blend": {"private": private}}))
    )

    assert [list(safetensors.numpy.load(item["private"])) for item in (saved, saved["blend"])] == [["kind"]] * 2


def test_migration_counts_the_deletions_of_format_version_2(tmp_path):
    config = replace(support.CONFIG, data_directory=str(tmp_path))
    with open_store(config) as store:
        store.add_samples(*support.create_samples(20))
        delete_as_format_version_2(store, tmp_path / schema.DATABASE_FILENAME, 5)

    with open_store(config) as store:
        assert store.manifest.withdrawn_sample_count == store.manifest.fitted_withdrawn_count == 5
