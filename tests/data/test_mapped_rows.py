"""A column of large rows shares their memory between its successive arrays."""

import numpy as np
import pytest

from sheafmesh.data import mapped_rows
from sheafmesh.data.column import Column
from sheafmesh.data.mapped_rows import MIN_ROW_BYTES, is_mapped

ROW_SHAPE = (MIN_ROW_BYTES // 3 + 5, 3)


def draw_rows(rng, row_count, dtype=np.uint8):
    return rng.integers(256, size=(row_count, *ROW_SHAPE)).astype(dtype)


@pytest.mark.parametrize("max_row_count", [100, 8, 0], ids=["mapped", "alternating", "plain"])
def test_column_has_the_rows_of_a_plain_array_and_earlier_values_stay(monkeypatch, max_row_count):
    monkeypatch.setattr(mapped_rows, "MAX_ROW_COUNT", max_row_count)
    rng, column, expected, history = np.random.default_rng(0), Column(ROW_SHAPE), np.zeros((0, *ROW_SHAPE), "u1"), []
    for step in range(24):
        for row_count in rng.integers(1, 4, size=2):
            column.append_rows(rows := draw_rows(rng, row_count, np.float32 if step == 18 else np.uint8))
            expected = np.concatenate([expected, rows])
        kept = np.sort(rng.choice(len(expected), min(len(expected), rng.integers(3, 12)), replace=False))
        if step % 3 == 1:
            kept = np.arange(len(expected))[-len(kept) :] if step % 2 else kept
            column.keep_rows(kept)
        elif step % 3:
            column.reorder_rows(kept := rng.permutation(kept))
        expected = expected[kept] if step % 3 else expected
        history += [(column.values, expected), (column.select_rows(np.array([1, 0])), expected[[1, 0]])]

    assert all(np.array_equal(*pair) for pair in history)
    assert any(is_mapped(values) for values, _ in history) == bool(max_row_count)


def test_kept_rows_are_not_copied():
    column = Column(ROW_SHAPE)
    column.append_rows(draw_rows(np.random.default_rng(0), 4))
    earlier = column.values
    column.append_rows(draw_rows(np.random.default_rng(1), 1))
    column.keep_rows(np.array([0, 2, 4]))

    earlier[2] = 7
    assert (column.values[1] == 7).all()


def test_column_copies_if_the_kernel_refuses(monkeypatch):
    monkeypatch.setattr(mapped_rows, "_remap_pages", lambda *_: None)
    column = Column(ROW_SHAPE)
    column.append_rows(rows := draw_rows(np.random.default_rng(0), 4))
    column.keep_rows(np.array([0, 2]))
    np.testing.assert_array_equal(column.values, rows[[0, 2]])
