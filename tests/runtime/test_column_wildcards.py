"""Several wildcards of one array give blocks or coordinates only if their headings and the shape show which."""

import numpy as np
import pytest

from sheafmesh.config import InputError
from sheafmesh.runtime.samples.files.columns import ArraySpecification, ColumnKind, ColumnType


def select_headings(shape, headings, patterns):
    specification = ArraySpecification({"a": ColumnType(ColumnKind.READING, shape)}, {"a": patterns.split(",")})
    return specification.group_headings(headings)["a"]


def list_headings(names, count, is_interleaved=True):
    headings = np.array([[f"{name}{index}" for name in names.split(",")] for index in range(count)])
    return (headings if is_interleaved else headings.T).ravel().tolist()


@pytest.mark.parametrize(
    ("shape", "headings", "patterns"),
    [
        ((3, 4, 2), list_headings("re,im", 12), "re*,im*"),
        ((2, 2, 3), list_headings("x,y,z", 4), "x*,y*,z*"),
        ((-1, 2, 3), list_headings("x,y,z", 4), "x*,y*,z*"),
        ((4, 3, 1), list_headings("x,y,z", 4), "x*,y*,z*"),
        ((2, 2, 3), list_headings("re,im", 6, False), "re*,im*"),
        ((1, 2, 6), list_headings("re,im", 6, False), "re*,im*"),
        ((12,), list_headings("re,im", 6, False), "re*,im*"),
        ((2, 3, 2), list_headings("a0_,a1_", 6, False), "a0_*,a1_*"),
        ((-1, 2), ["front_x", "front_y", "rear_x", "rear_y"], "front*,rear*"),
    ],
)
def test_wildcards_give_the_row_major_order(shape, headings, patterns):
    assert select_headings(shape, headings, patterns) == headings


@pytest.mark.parametrize(
    ("shape", "headings", "patterns"),
    [
        ((2, 2, 2), list_headings("re,im", 4), "re*,im*"),
        ((3, 2, 4), list_headings("gain,phase", 12), "gain*,phase*"),
        ((6, 6, 3), list_headings("c0_,c1_,c2_", 36), "c0_*,c1_*,c2_*"),
        ((4, 2), [f"{side}_{name}" for side in "abcd" for name in ("range", "speed")], "*_range,*_speed"),
        ((-1, 2), ["front_angle", "front_range", "rear_angle", "rear_range"], "front*,rear*"),
        ((-1, 2), ["angle_front", "angle_rear", "range_front", "range_rear"], "angle*,range*"),
        ((-1, 4), list_headings("x,y,z", 4), "x*,y*,z*"),
        ((-1, 2), ["range", "angle", "range.1", "angle.1"], "range*,angle*"),
        ((-1, 3), [*list_headings("x,y,z", 2), "xacc", "yacc", "zacc"], "x*,y*,z*"),
    ],
)
def test_wildcards_of_an_unknown_axis_are_refused(shape, headings, patterns):
    with pytest.raises(InputError, match="may be a block or one coordinate"):
        select_headings(shape, headings, patterns)
