"""Input whose layout resembles another one is read as it was meant, or is refused if it is invalid."""

from contextlib import suppress

import numpy as np
import pytest
import scipy.io

from sheafmesh.config import InputError
from sheafmesh.runtime.samples.arrays import convert_to_array
from tests.data.support import build_config
from tests.runtime.test_sample_files import read_file


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an empty surplus cell counts as a stray delimiter")
@pytest.mark.parametrize(
    "text",
    [
        '"sensor_0","sensor_1","beam","note"\n"1",9,2,3,""\n"2",8,1,0,""\n',
        "sensor_0,sensor_1,beam\n900,2,1\n1,200,3,\n902,2,3\n",
        "sensor_0,sensor_1,beam,a,b,image,note\n9,2,1,True,True,x\n1,200,3,2,True,True,y\n8,2,3,True,True,z\n",
    ],
    ids=["row names", "thousands separator", "omitted note after flags"],
)
def test_surplus_cell_before_an_empty_one_shifts_no_value(tmp_path, text):
    (path := tmp_path / "a.csv").write_text(text)
    with suppress(InputError):
        assert 1 not in read_file(path, build_config((2,))).batch.inputs["sensor"][:, 0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="axes of size 1 are removed before the rows are counted")
def test_matlab_file_with_as_many_single_points_as_beams(tmp_path):
    scipy.io.savemat(path := tmp_path / "a.mat", {"sensor": np.arange(12.0).reshape(4, 1, 3), "beam": np.c_[:4]})
    assert len(read_file(path, build_config((-1, 3))).batch) == 4


def test_strings_of_variable_width_become_names():
    assert convert_to_array("kind", np.array(["car", "bus"], np.dtypes.StringDType())).dtype.kind == "U"


@pytest.mark.xfail(strict=True, raises=InputError, reason="a column of None counts as one of names")
def test_row_with_a_note_may_have_a_number_where_the_others_have_none(tmp_path):
    text = "sensor_0,sensor_1,beam,code,image,note\n9,2,1,None,a.jpg\n8,3,2,17,b.jpg,fault\n7,2,3,None,c.jpg\n"
    (path := tmp_path / "a.csv").write_text(text)
    assert len(read_file(path, build_config((2,))).batch) == 3
