import numpy as np

from sheafmesh.storage import ragged


def test_split_and_pad_are_inverse_and_keep_inner_gaps():
    padded = np.arange(24, dtype=np.float32).reshape(3, 4, 2)
    padded[0, 1], padded[1, 2:], padded[2] = np.nan, np.nan, np.nan
    rows = ragged.split_readings(padded)

    assert ragged.get_lengths(rows).tolist() == [4, 2, 0]
    np.testing.assert_array_equal(ragged.pad_readings(rows), padded)
    assert ragged.pad_readings(rows[2:]).shape == (1, 1, 2)


def test_groups_cover_all_rows_and_bound_the_padding():
    lengths = np.random.default_rng(0).lognormal(3, 2, 1000).astype(np.intp)
    groups = ragged.group_by_length(lengths)

    assert sorted(np.concatenate(groups)) == list(range(1000))
    assert sum(len(group) * lengths[group].max() for group in groups) <= 4 * np.maximum(lengths, 1).sum()
    assert len(ragged.group_by_length(np.arange(20, 100))) == 1
