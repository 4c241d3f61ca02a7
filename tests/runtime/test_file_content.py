"""A file is stored as it reads, or is refused with the cause."""

import json

import h5py
import numpy as np
import pyarrow
import pyarrow.parquet
import pytest
import scipy.io
from msgspec.structs import replace

from sheafmesh.config import InputError
from sheafmesh.runtime.ingestion import read_sample_files
from sheafmesh.runtime.samples.conflicts import check_repeated_ids
from sheafmesh.storage.ragged import build_ragged, pad_readings
from tests.data.support import build_config
from tests.runtime.test_sample_files import BEAMS, POSITIONS, check_samples, read_file, write_matlab_7_3
from tests.support import CONFIG

HEADER = "position_0,position_1,beam"


@pytest.fixture
def read_csv(tmp_path):
    def read_lines(*lines, config=CONFIG):
        (tmp_path / "a.csv").write_text("".join(f"{line}\n" for line in lines))
        return read_file(tmp_path / "a.csv", config)

    return read_lines


@pytest.mark.parametrize(
    ("lines", "expected_message"),
    [
        ([f"{HEADER},satellites", "1,2,3,1", "1,3,2", "1,2,3,1"], "line 3: 3 cells"),
        ([f"{HEADER},", "1,2,3,", "1,3,", "1,2,3,"], "line 3: 3 cells"),
        ([f"site,{HEADER}", "north,1,2,3", "north Total,1,2,3", "south,1,2,3"], "line 3 starts with"),
        ([f",site,{HEADER}", ",a,1,2,3", ",Total,1,2,3", ",b,1,2,3"], "line 3 starts with"),
        ([f"{HEADER},site", "1,2,3,north", "1,2,3,north Total", "5,6,3,south"], "line 3 has the cell"),
        ([f"traffic,{HEADER}", "low,1,2,3", "high,3,4,3", "average,9,1,3", "average,7,8,3"], "line 4 starts with"),
        ([f"site,{HEADER}", "a,1,2,3", "b,3,4,3", "Total,9,1,3"], "line 4 starts with"),
        ([f"site,{HEADER}", "north Average,2,3,3", "north,1,2,3", "north,3,4,3"], "line 2 starts with"),
        ([f"{HEADER},note", "1,2,3,rain", '2,2,3,"', '3,2,3,"'], "line 3: the quote"),
        ([f"run,{HEADER}", "first,1,2,3", "# 2,1,2,3"], "line 3 starts with '# 2'"),
        ([f"# {HEADER}", "1,2,3", "# position_1,position_0,beam", "2,1,3"], "line 3 is a second header"),
        ([f"id,{HEADER}", "1.23457E+11,1,2,3"], "line 2: id = .* is rounded"),
    ],
)
def test_ambiguous_table_is_refused(read_csv, lines, expected_message):
    with pytest.raises(InputError, match=expected_message):
        read_csv(*lines)


@pytest.mark.parametrize(
    "lines",
    [
        [f"site,{HEADER}", "a,1,2,3", "b,3,4,3", "Average,2,3,3", "Min,1,2,3", "Max,3,4,3"],
        [f",site,{HEADER}", ",a,1,2,3", ",b,3,4,3", ",Total,4,6,3"],
        [f"device,{HEADER}", "iPhone 15 Pro Max,1,2,3", "iPhone 15 Pro Max,3,4,3"],
        [f"{HEADER},quality", "1,2,3,good", "3,4,3,average"],
        [f"{HEADER},gain", "1,2,3,min", "3,4,3,max"],
        [f"{HEADER},", "1,2,3,", "3,4,3,"],
        [f"{HEADER},", "1,2,3", "3,4,3"],
        [f"# {HEADER}", "1,2,3", f"# {HEADER}", "# 5,6,3", "3,4,3"],
    ],
)
def test_only_the_measurements_are_read(read_csv, lines):
    assert read_csv(*lines).batch.inputs["position"].tolist() == [[1, 2], [3, 4]]


@pytest.mark.parametrize("point_count", [2, 3, 4])
def test_coordinates_before_point_indices(read_csv, point_count):
    headings = ",".join(f"sensor_{axis}{index}" for index in range(point_count) for axis in "xyz")
    lines = f"beam,{headings}", ",".join(map(str, [0, *range(3 * point_count)]))
    readings = read_csv(*lines, config=build_config((-1, 3))).batch.inputs["sensor"]
    assert readings[0][:2].tolist() == [[0, 1, 2], [3, 4, 5]]
    with pytest.raises(InputError, match="cannot tell"):
        read_csv(*lines, config=build_config((3, 3)))


def test_ids_are_the_same_in_every_format(tmp_path):
    table = np.column_stack([[7, 8, 9], POSITIONS, BEAMS])
    for number_format in ("%.18e", "%.8f"):
        np.savetxt(tmp_path / "a.csv", table, number_format, ",", header=f"id,{HEADER}")
        check_samples(read_file(tmp_path / "a.csv"))

    index = {"kind": "range", "name": "id", "start": 7, "stop": 10, "step": 1}
    metadata = {"pandas": json.dumps({"index_columns": [index], "columns": []})}
    table = pyarrow.table({"position": POSITIONS.tolist(), "beam": BEAMS}, metadata=metadata)
    pyarrow.parquet.write_table(table, tmp_path / "a.parquet")
    check_samples(read_file(tmp_path / "a.parquet"))

    scipy.io.savemat(tmp_path / "a.mat", {"id": ["f8", "f9", "f10"], "position": POSITIONS, "beam": BEAMS})
    assert read_file(tmp_path / "a.mat").sample_ids == ["f8", "f9", "f10"]


def test_matlab_7_3_with_one_empty_cell_and_complex_integers(tmp_path):
    write_matlab_7_3(tmp_path / "a.mat", {"beam": np.array([3])})
    with h5py.File(tmp_path / "a.mat", "r+") as file:
        empty = file.create_dataset("#refs#/a", data=np.zeros(2, np.uint64))
        empty.attrs.update(MATLAB_class=np.bytes_("double"), MATLAB_empty=1)
        cell = file.create_dataset("position", data=[[empty.ref]], dtype=h5py.ref_dtype)
        cell.attrs["MATLAB_class"] = np.bytes_("cell")
    assert np.isnan(read_file(tmp_path / "a.mat").batch.inputs["position"]).all()

    with h5py.File(tmp_path / "a.mat", "r+") as file:
        file["radar"] = np.array([[(1, 4)], [(2, 5)], [(3, 6)]], [("real", "i2"), ("imag", "i2")])
    assert read_file(tmp_path / "a.mat").batch.inputs["radar"].tolist() == [[[1, 2, 3], [4, 5, 6]]]


def test_matlab_file_with_one_cloud_and_its_powers(tmp_path):
    cloud = np.arange(60.0).reshape(1, 20, 3)
    scipy.io.savemat(tmp_path / "a.mat", {"sensor": cloud, "beam": [[1.0, 2, 3, 4]]})
    np.testing.assert_array_equal(read_file(tmp_path / "a.mat", build_config((-1, 3))).batch.inputs["sensor"], cloud)


def test_complex_bursts_of_variable_length(tmp_path):
    bursts = build_ragged([np.arange(1, length + 1) * (1 + 2j) for length in (4, 6, 1)])
    scipy.io.savemat(tmp_path / "a.mat", {"sensor": bursts, "beam": BEAMS})
    readings = pad_readings(read_file(tmp_path / "a.mat", build_config((-1, 2))).batch.inputs["sensor"])
    assert readings.shape == (3, 6, 2)
    assert readings[:, 0].tolist() == [[1, 2]] * 3


def test_archive_may_hold_a_task_that_the_node_no_longer_has(tmp_path, caplog):
    np.savez(tmp_path / "a.npz", id=[7, 8, 9], position=POSITIONS, beam=BEAMS, blockage=np.zeros((3, 8)))
    check_samples(read_file(tmp_path / "a.npz", replace(CONFIG, tasks=("beam",))))
    assert "ignored, as no sensor or task of the node: blockage" in caplog.text


def test_id_of_two_different_rows_is_found_before_any_is_stored(tmp_path):
    np.savez(tmp_path / "a.npz", id=[7, 8, 9], position=np.eye(3, 2), beam=BEAMS)
    np.savez(tmp_path / "b.npz", id=[7, 8, 9], position=np.eye(3, 2), blockage=np.zeros((3, 8)))
    np.savez(tmp_path / "c.npz", id=[5, 7, 6], position=np.eye(3, 2), beam=BEAMS)
    files = read_sample_files(CONFIG, sorted(tmp_path.iterdir()))
    check_repeated_ids(CONFIG, files[:2] * 2)
    with pytest.raises(InputError, match=r"c\.npz: row 1: id '7'"):
        check_repeated_ids(CONFIG, files)


def test_points_from_wildcards_and_from_lists_of_structs(tmp_path):
    (tmp_path / "a.csv").write_text("x0,y0,z0,x1,y1,z1,beam\n1,2,3,4,5,6,0\n")
    cloud = [{"z": 3, "x": 1, "y": 2}, {"z": 6, "x": 4, "y": 5}]
    pyarrow.parquet.write_table(pyarrow.table({"sensor": [cloud], "beam": [0]}), tmp_path / "a.parquet")
    for name, columns in (("a.csv", ["sensor=x*,y*,z*"]), ("a.csv", ["sensor=?0,?1,?1"]), ("a.parquet", [])):
        readings = read_file(tmp_path / name, build_config((-1, 3)), columns).batch.inputs["sensor"]
        assert readings[0][:2].tolist() == [[1, 2, 3], [4, 5, 6]]


def test_wildcards_that_may_be_blocks_or_coordinates_are_refused(tmp_path):
    (tmp_path / "a.csv").write_text("range0,range1,range2,angle0,angle1,angle2,beam\n1,2,3,4,5,6,0\n")
    with pytest.raises(InputError, match="may be a block or one coordinate"):
        read_file(tmp_path / "a.csv", build_config((-1, 2)), ["sensor=range*,angle*"])


@pytest.mark.parametrize("header", ["x,y,x_1,y_1,x_2,y_2", "x0,y0,x1,y1,x_speed,y_speed"])
def test_wildcards_of_coordinates_with_an_unnumbered_match_are_refused(tmp_path, header):
    (tmp_path / "a.csv").write_text(f"{header},beam\n1,2,3,4,5,6,0\n")
    with pytest.raises(InputError, match="may be a block or one coordinate"):
        read_file(tmp_path / "a.csv", build_config((-1, 2)), ["sensor=x*,y*"])


def test_row_with_an_extra_cell_before_an_empty_column_is_refused(read_csv):
    with pytest.raises(InputError, match="line 3: more cells"):
        read_csv("sensor_0,sensor_1,beam,notes", "900,4,1,", "1,200,3,2,", "902,4,3,", config=build_config((2,)))


@pytest.mark.parametrize(
    "lines",
    [
        ["sensor_0,sensor_1,beam,notes", "900,4,1,dry", "1,200,3,2,", "902,4,3,wet"],
        ["sensor_0,sensor_1,beam,weather,notes", "900,4,1,dry", "1,200,3,2,dry", "902,4,3,wet"],
        ["sensor_0,sensor_1,beam,id,notes", "900,4,1,a", "1,200,3,2,b", "902,4,3,c"],
        ["sensor_0,sensor_1,beam,id,time,notes", "900,4,1,a,T1", "1,200,3,2,b,T2", "902,4,3,c,T3"],
        ["sensor_0,sensor_1,beam,obstacle,notes", "900,4,1,none", "1,200,3,2,bus", "902,4,3,none"],
        ["sensor_0,sensor_1,beam", "900,4,1", "901,3,2,", "902,2,3"],
        ["sensor_0,sensor_1,beam,notes", "900,4,1", "901,3,2,rain", "902,2,3"],
        ["sensor_0,sensor_1,beam,rain,notes", "3,2,3,NA", "3,3,3,0.4,shower", "3,4,3,NA"],
        ["sensor_0,sensor_1,beam,route,driver,notes", "3,2,3,N7,ann", "3,3,3,42,ann,late", "3,4,3,N8,ann"],
        ["sensor_0,sensor_1,beam,", "1,2,3,", "3,4,3"],
        ["sensor_0 sensor_1 beam note", "1 2 3 a ", "3 4 3 "],
    ],
)
def test_first_ragged_row_is_refused(read_csv, lines):
    cell_counts = [len(line.split(",") if "," in line else line.split()) for line in lines]
    line_number = 1 + [count == cell_counts[0] for count in cell_counts].index(False)
    with pytest.raises(InputError, match=rf"line {line_number}: (more|\d) cells"):
        read_csv(*lines, config=build_config((2,)))


def test_numbered_lists_that_may_be_points_or_coordinates_are_refused(read_csv):
    with pytest.raises(InputError, match="may be a row or a column"):
        read_csv("sensor_0,sensor_1,beam", '"[1,2]","[3,4]",1', config=build_config((-1, 2)))


def test_hdf5_file_without_a_matlab_header_is_refused(tmp_path):
    with h5py.File(tmp_path / "a.mat", "w") as file:
        file["position"], file["beam"] = np.array([[1.0, 2.0], [3.0, 4.0]]), np.array([3, 4])

    with pytest.raises(InputError, match="HDF5 without MATLAB's header"):
        read_file(tmp_path / "a.mat")


@pytest.mark.parametrize("missing_id", ["NA", "NaN", "#N/A"])
def test_missing_id_among_numeric_ids_is_refused(read_csv, missing_id):
    with pytest.raises(InputError, match=f"line 3: id = '{missing_id}' is missing"):
        read_csv(f"id,{HEADER}", "1.0,1,2,3", f"{missing_id},1,3,3", "3.0,1,4,3")
    assert read_csv(f"id,{HEADER}", "EU,1,2,3", "NA,1,3,3").sample_ids == ["EU", "NA"]
