import dataclasses

import numpy as np
import pytest

from sheafmesh.data.buffer import SampleBuffer
from sheafmesh.data.held_out import PARAMETERS, HeldOutState, find_held_out_rows
from tests.model.test_validation import CONFIG, create_samples


def test_row_that_has_trained_is_never_in_a_block():
    digests = np.random.default_rng(0).integers(2**63, size=5000, dtype=np.uint64)
    has_trained = np.zeros(len(digests), bool)

    for stop in range(0, 5000, 7):
        start = max(stop - 2000, 0)
        is_held_out = find_held_out_rows(digests[start:stop], start)

        assert not (is_held_out & has_trained[start:stop]).any()
        assert stop < 20 or 0.03 < is_held_out.mean() < 0.25
        has_trained[start:stop] |= ~is_held_out


@pytest.mark.parametrize("seed", range(4))
def test_no_history_of_arrivals_deletions_restorations_and_restarts_holds_out_a_trained_sample(seed):
    rng, state = np.random.default_rng(seed), HeldOutState()
    keys = rng.integers(2**63, size=12_000, dtype=np.uint64)
    is_stored, has_trained, arrived_count, fractions = np.zeros(len(keys), bool), np.zeros(len(keys), bool), 0, []

    for _ in range(300):
        start = rng.integers(arrived_count + 1)
        is_stored[start : min(start + rng.integers(200), arrived_count)] = rng.random() < 0.5
        is_stored[arrived_count : (arrived_count := arrived_count + rng.integers(40))] = True
        rows = np.flatnonzero(is_stored)[-2000:]
        sequences = 2**40 + 3 * rows
        state = state.update_rows(sequences, keys[rows], is_stored.sum() - len(rows))
        state = HeldOutState.decode_record(state.encode_record())
        is_held_out = state.find_rows(sequences)

        assert not (is_held_out & has_trained[rows]).any()
        assert len(state.ranges) <= PARAMETERS.max_unused_range_count + 40
        has_trained[rows[~is_held_out]] = True
        fractions.append(is_held_out.sum() / max(len(rows), 1))
    assert 0.08 < np.mean(fractions) < 0.25


def test_deletion_within_a_block_while_the_node_is_stopped_keeps_the_rest_of_it():
    samples, buffer = create_samples(2000, 0), SampleBuffer(CONFIG)
    buffer.add_samples(samples := dataclasses.replace(samples, sequences=np.arange(2000)))
    expected = np.flatnonzero(buffer.get_rows().is_held_out)
    remaining = samples.select_rows(np.delete(np.arange(2000), [0, 1, *expected[5::20]]))

    buffer = SampleBuffer(CONFIG, buffer.held_out)
    buffer.add_samples(dataclasses.replace(remaining, is_replacement=True))

    rows = buffer.get_rows()
    assert len(expected) >= 144
    assert rows.sequences[rows.is_held_out].tolist() == np.setdiff1d(expected, expected[5::20]).tolist()


def test_early_blocks_outlast_a_large_ingest_that_is_deleted_again():
    samples, buffer = dataclasses.replace(create_samples(1500, 0), sequences=np.arange(1500)), SampleBuffer(CONFIG)
    first_samples = samples.select_rows(slice(300))
    buffer.add_samples(first_samples)
    expected = buffer.get_rows().is_held_out
    assert 20 < expected.sum() < 40

    buffer.add_samples(samples.select_rows(slice(300, None)))
    rows = buffer.get_rows()
    np.testing.assert_array_equal(rows.is_held_out, np.append(expected, find_held_out_rows(rows.keys, 0)[300:]))
    buffer.add_samples(dataclasses.replace(first_samples, is_replacement=True, withdrawn_count=1200))

    np.testing.assert_array_equal(buffer.get_rows().is_held_out, expected)


def test_early_blocks_train_once_the_node_evicts_rows():
    keys, sequences = np.random.default_rng(0).integers(2**63, size=1500, dtype=np.uint64), np.arange(1500)
    state = HeldOutState().update_rows(sequences[:300], keys[:300], 0)
    assert state.find_rows(sequences[5:300]).any()

    state = state.update_rows(sequences[5:], keys[5:], 5)

    np.testing.assert_array_equal(state.find_rows(sequences[5:]), find_held_out_rows(keys[5:], 5))
