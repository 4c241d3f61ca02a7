"""Input whose layout resembles another one is read as it was meant, or is refused if it is invalid."""

import numpy as np
import pytest
import scipy.io

from sheafmesh.config import InputError
from sheafmesh.runtime.samples.arrays import convert_to_array
from sheafmesh.storage.ragged import pad_readings
from tests.data.support import build_config
from tests.runtime.test_sample_files import read_file, write_matlab_7_3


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
    with pytest.raises(InputError, match=r"line [23]: .*cells"):
        read_file(path, build_config((2,)))


def test_matlab_file_with_as_many_single_points_as_beams(tmp_path):
    scipy.io.savemat(path := tmp_path / "a.mat", {"sensor": np.arange(12.0).reshape(4, 1, 3), "beam": np.c_[:4]})
    assert len(read_file(path, build_config((-1, 3))).batch) == 4


@pytest.mark.parametrize("write_file", [scipy.io.savemat, write_matlab_7_3], ids=["5", "7.3"])
@pytest.mark.parametrize("has_powers", [False, True])
@pytest.mark.parametrize("row_count", [1, 3, 4])
@pytest.mark.parametrize("shape", [(1,), (4,), (1, 4), (4, 1), (4, 4), (1, 4, 4), (4, 1, 3), (4, 4, 1)])
@pytest.mark.parametrize("is_variable", [False, True])
def test_matlab_axes_of_size_1_change_no_sample(tmp_path, write_file, has_powers, row_count, shape, is_variable):
    readings = np.arange(row_count * np.prod(shape), dtype=float).reshape(row_count, *shape)
    saved = readings[..., 0] if readings.ndim > 2 and shape[-1] == 1 else readings  # As MATLAB saves it.
    beams = np.eye(row_count, 4) if has_powers else np.c_[:row_count]
    write_file(path := tmp_path / "a.mat", {"id": np.c_[:row_count], "sensor": saved, "beam": beams})
    batch = read_file(path, build_config((-1, *shape[1:]) if is_variable else shape)).batch
    np.testing.assert_array_equal(pad_readings(batch.inputs["sensor"]), readings)
    np.testing.assert_array_equal(batch.labels["beam"], np.eye(row_count, 4))


def test_matlab_file_that_fits_one_sample_and_several_is_refused(tmp_path):
    scipy.io.savemat(path := tmp_path / "a.mat", {"sensor": np.c_[5:9], "beam": np.c_[:4]})
    with pytest.raises(InputError, match=r"sensor \(4, 1\), beam \(4, 1\) fit both 1 and 4 samples; add a variable id"):
        read_file(path, build_config((-1,)))


@pytest.mark.parametrize("row_count", [1, 4])
def test_matlab_cloud_may_have_one_variable_for_each_coordinate(tmp_path, row_count):
    clouds = np.arange(row_count * 10.0).reshape(row_count, 5, 2)
    variables = {"sensor": {"x": clouds[..., 0], "y": clouds[..., 1]}, "beam": np.arange(row_count)}
    scipy.io.savemat(path := tmp_path / "a.mat", variables)
    np.testing.assert_array_equal(read_file(path, build_config((-1, 2))).batch.inputs["sensor"], clouds)


def test_strings_of_variable_width_become_names():
    assert convert_to_array("kind", np.array(["car", "bus"], np.dtypes.StringDType())).dtype.kind == "U"


def test_omitted_notes_are_refused_and_empty_ones_are_read(tmp_path):
    text = "sensor_0,sensor_1,beam,code,image,note\n9,2,1,None,a.jpg\n8,3,2,17,b.jpg,fault\n7,2,3,None,c.jpg\n"
    (path := tmp_path / "a.csv").write_text(text)
    with pytest.raises(InputError, match=r"line 2: 5 cells for 6 headings: .* as an empty cell"):
        read_file(path, build_config((2,)))
    path.write_text(text.replace(".jpg\n", ".jpg,\n"))
    assert len(read_file(path, build_config((2,))).batch) == 3
