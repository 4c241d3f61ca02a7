"""Values that NumPy cannot convert, or only with much memory, are refused as bad input."""

import io
import json

import numpy as np
import pytest

from sheafmesh.config import InputError
from sheafmesh.runtime.samples.arrays import convert_to_array, stack_rows
from sheafmesh.runtime.samples.batches import decode_labels, validate_labels
from tests.support import CONFIG


class UncastableArray(np.ndarray):
    def astype(self, *arguments, **options):
        raise AssertionError("a cast of text allocates a buffer of 128 items")


def test_long_byte_string_id_is_refused_without_a_cast():
    arrays = {"id": np.array([b"a" * 1000]).view(UncastableArray), "beam": np.zeros(1, int)}
    with pytest.raises(InputError, match=r"id: row 0: .* 1 to 128 printable"):
        validate_labels(CONFIG, arrays)


@pytest.mark.parametrize("convert_rows", [stack_rows, convert_to_array])
@pytest.mark.parametrize("depth", [65, 66, 200])
def test_deeply_nested_lists_are_refused(convert_rows, depth):
    with pytest.raises(InputError, match=r"beam: row 0.* nested"):
        convert_rows("beam", json.loads("[" * depth + "1" + "]" * depth))


def test_text_with_an_invalid_code_point_is_refused():
    np.savez(file := io.BytesIO(), id=["a"], beam=np.array([0x110000], "<u4").view("<U1"))
    with pytest.raises(InputError, match="beam: not valid text"):
        decode_labels(CONFIG, file.getvalue())
