from contextlib import nullcontext
from decimal import Decimal
from itertools import permutations

import h5py
import numpy as np
import pyarrow
import pyarrow.parquet
import pytest
import scipy.io
import scipy.sparse
from msgspec.structs import replace

from sheafmesh.config import InputError
from sheafmesh.runtime.ingestion import read_sample_files
from sheafmesh.storage.ragged import pad_readings
from sheafmesh.storage.sample_encoding import encode_samples
from sheafmesh.storage.sources import Source
from tests.data.support import build_config
from tests.support import CONFIG

POSITIONS = np.array([[33.4197001, -111.9286], [33.5, -112], [np.nan, np.nan]])
BEAMS = np.array([3, 0, 1])
CLOUDS = [[[1.0, 2, 3]], [[4.0, 5, 6], [7, 8, 9]], None]
PADDED_CLOUDS = [[[1, 2, 3], [np.nan] * 3], [[4, 5, 6], [7, 8, 9]], [[np.nan] * 3] * 2]
CSV = "id,position_0,position_1,beam\n7,33.4197001,-111.9286,3\n8,33.5,-112,0\n9,,,1\n"


def read_file(path, config=CONFIG, columns=()):
    (file,) = read_sample_files(config, [path], columns)
    return file


def check_samples(file):
    assert file.sample_ids == ["7", "8", "9"]
    np.testing.assert_array_equal(file.batch.inputs["position"], POSITIONS)
    np.testing.assert_array_equal(file.batch.labels["beam"].argmax(axis=1), BEAMS)


def write_matlab_7_3(path, variables):
    """MATLAB writes HDF5 after a 512-byte header, with the axes reversed and complex numbers as a compound type."""
    with h5py.File(path, "w", userblock_size=512) as file:
        for name, array in variables.items():
            array = np.ascontiguousarray(array.reshape(-1, 1).T if array.ndim == 1 else array.T)
            values = array.view([("real", "f8"), ("imag", "f8")]) if np.iscomplexobj(array) else array.astype("f8")
            file.create_dataset(name, data=values).attrs["MATLAB_class"] = np.bytes_("double")
    with path.open("r+b") as file:
        file.write(b"MATLAB 7.3 MAT-file".ljust(124) + b"\x00\x02IM")


@pytest.mark.parametrize(
    "text",
    [
        CSV,
        "\ufeffDrive 4\r\n\r\n" + CSV.replace("\n", "\r\n\r\n") + "Total,66.9,-223.9,4\r\nEnd of drive",
        CSV.replace(",", ";").replace(".", ","),
        CSV.replace(",,,", ",NA,n/a,").replace(",", "\t").replace("-1", "\N{MINUS SIGN}1"),
        "Beam,Position Lon,note,Position Lat,ID\n3,-111.9286,a,33.4197001,7\n0,-112,,33.5,8\n1,,,,9\n",
        ',id,position,beam\n0,7,"[33.4197001, -111.9286]",3\n1,8,"[33.5, -112]",0.0\n2,9,,1\n',
        "Beam survey, position log\n" + CSV,
        CSV.replace("beam\n", "beam\n,deg,deg,index\n"),
        CSV.replace("position_0,position_1", "position_lat [deg],Position long (\N{DEGREE SIGN})"),
        CSV.replace("beam\n", "beam\n,-,-,-\n").removesuffix("\n"),
        CSV.replace("position_0,position_1", "position[1],position[2]"),
        CSV.replace("\n8,", "\n\ufeffid,position_0,position_1,beam\n8,"),
        "# " + CSV + "# 10,1,2,3\n",
        "Beam position log\n# " + CSV.replace(",,,", ",nan,nan,").replace(",", "   ").replace("\n", " \n"),
        CSV.replace("\n", ',"two\nlines"\n').replace('"two\nlines"', "note", 1),
        CSV.replace("\n", ",beam_width\n").removesuffix("\n"),
    ],
    ids=[
        *("plain", "title and empty rows", "decimal commas", "tabs and words", "reordered", "lists"),
        *("title with names", "unit row", "units in headings", "dashes and no line end"),
        *("indices from 1", "concatenated", "comments"),
        *("spaces", "cell of two lines", "no line end after an ignored column"),
    ],
)
def test_csv_as_users_save_it(tmp_path, text):
    (tmp_path / "samples.CSV").write_text(text)
    check_samples(read_file(tmp_path / "samples.CSV"))


@pytest.mark.parametrize(
    ("old_text", "new_text", "expected_message"),
    [
        ("33.5", "33.5 m", "samples.csv: line 3: position_0 = '33.5 m' is not a number"),
        ("33.5", '"1,234"', "line 3: position_0 = '1,234' may have a decimal or a thousands separator"),
        ("33.5", "33,5", "line 3: more cells than headings"),
        ("position_1", "position_0", "cannot tell which of the columns"),
        ("position_0,position_1", "position_range,position_angle", "--columns position=FIRST,SECOND"),
        ("position_1", "height", r"columns \['position_0'\] hold its shape \[2\]"),
        ("33.5", "33_5", "line 3: position_0 = '33_5' is not a number"),
        ("33.5,", "", "line 3: 3 cells for 4 headings"),
        ("8,", "Average,", "line 3 starts with 'Average', so it may be a sample or a summary"),
        ("9,,,1", "9;;;1", "line 4: 1 cells for 4 headings"),
        ("9,,,1\n", "9,,,", "line 4 has no line end, so its last cell '' may be incomplete"),
        ("9,,,1\n", "9,33.4", "line 4 has no line end"),
        ("-112,0", '-112,"0', "line 3: the quote before .* is not closed in its row"),
        ("9,,,1", '9,,,"1', "line 4: a quote is not closed before the end"),
        ("-112,0", "-112,x", "beam: row 1: got 'x', expected a number"),
        ("position_1", "position_2", "cannot tell which of the columns"),
        ("position_0,position_1", "position_x,position_lon", "cannot tell which of the columns"),
        ("beam", "beam_width", r"beam: cannot tell which of the columns \['beam_width'\]"),
        ("beam", "beam_2", r"beam: cannot tell which of the columns \['beam_2'\]"),
        ("beam", "beam (width)", r"beam: cannot tell which of the columns \['beam \(width\)'\]"),
        (CSV, "position_0;position_1;beam\n1.200;950;3\n", "line 2: '1.200' may have a decimal or a thousands"),
        (CSV, "a,b\n1,2\n", "no header row with the columns of a sensor and a task"),
    ],
)
def test_bad_csv_is_named(tmp_path, old_text, new_text, expected_message):
    (tmp_path / "samples.csv").write_text(CSV.replace(old_text, new_text))
    with pytest.raises(InputError, match=expected_message):
        read_file(tmp_path / "samples.csv")


def test_columns_option_maps_other_names(tmp_path, caplog):
    (tmp_path / "samples.csv").write_text(
        CSV.replace("\n", ",extra\n").replace("id,position_0,position_1,beam", "frame,p9,p10,best")
    )
    np.savez(tmp_path / "samples.npz", frame=[7, 8, 9], p=POSITIONS, best=BEAMS)
    for name in ("samples.csv", "samples.npz"):
        check_samples(read_file(tmp_path / name, columns=["id=frame", "position=p*", "beam=best"]))
    assert caplog.messages == ["note: ignored, as no sensor or task of the node: extra"]


@pytest.mark.parametrize(
    "columns",
    [
        {"position": [*POSITIONS[:2].tolist(), None]},
        {"position": POSITIONS.tolist()},
        {"position": [[Decimal(str(value)) for value in row] for row in POSITIONS[:2].tolist()] + [[]]},
        {"position": POSITIONS.tolist(), "id": [7.0, 8.0, 9.0]},
        {"position": POSITIONS.tolist(), "id": [Decimal(7), Decimal(8), Decimal(9)]},
        {"position": [{"y": y, "x": x} for x, y in POSITIONS[:2]] + [None]},
        {"position_y": [-111.9286, -112, None], "position_x": POSITIONS[:, 0]},
    ],
)
def test_parquet_has_list_or_scalar_columns(tmp_path, columns):
    pyarrow.parquet.write_table(
        pyarrow.table({"id": ["7", "8", "9"], "beam": BEAMS, **columns}), tmp_path / "a.parquet"
    )
    check_samples(read_file(tmp_path / "a.parquet"))


@pytest.mark.parametrize("write_file", [scipy.io.savemat, write_matlab_7_3], ids=["5", "7.3"])
def test_matlab_file_with_complex_radar(tmp_path, write_file):
    radar = np.arange(9).reshape(3, 3) * (1 - 2j)
    write_file(tmp_path / "a.mat", {"id": np.arange(7.0, 10), "position": POSITIONS, "beam": BEAMS, "radar": radar})
    file = read_file(tmp_path / "a.mat")

    check_samples(file)
    np.testing.assert_array_equal(file.batch.inputs["radar"], np.stack([radar.real, radar.imag], axis=1))


def test_point_clouds_have_the_same_samples_in_every_format(tmp_path):
    cells = np.array([np.array(cloud or np.zeros((0, 3))) for cloud in CLOUDS], object)
    scipy.io.savemat(tmp_path / "a.mat", {"data": {"sensor": cells, "beam": BEAMS}})
    pyarrow.parquet.write_table(pyarrow.table({"sensor": CLOUDS, "beam": BEAMS}), tmp_path / "a.parquet")
    np.savez(tmp_path / "a.npz", sensor=PADDED_CLOUDS, beam=BEAMS)
    files = read_sample_files(build_config((-1, 3)), sorted(tmp_path.iterdir()))

    assert [list(encode_samples(file.batch)) for file in files] == [list(encode_samples(files[0].batch))] * 3
    for file in files:
        np.testing.assert_array_equal(pad_readings(file.batch.inputs["sensor"]), PADDED_CLOUDS)


@pytest.mark.parametrize(
    ("readings", "expected_message"),
    [
        (np.ones((3, 4, 8), complex), r"complex readings of shape \(4, 8\) need input_shape = \[4, 8, 2\]"),
        (np.ones((3, 8, 4)), r"expected \(3, 4, 8\); \[adapters.sensor\] in node.toml"),
    ],
)
def test_unusable_format_is_explained(tmp_path, readings, expected_message):
    np.savez(tmp_path / "a.npz", sensor=readings, beam=BEAMS)
    with pytest.raises(InputError, match=expected_message):
        read_file(tmp_path / "a.npz", build_config((4, 8)))


@pytest.mark.parametrize("name", ["a.mat", "a.parquet", "a.npz", "a.npy", "a.csv"])
def test_damaged_file_is_named(tmp_path, name):
    (tmp_path / name).write_bytes(np.random.default_rng(0).bytes(1000))
    with pytest.raises(InputError, match=name):
        read_file(tmp_path / name)


def test_pickled_array_is_named(tmp_path):
    np.savez(tmp_path / "a.npz", position=POSITIONS, beam=BEAMS, settings={"gain": 2})
    with pytest.raises(InputError, match="settings: Object arrays"):
        read_file(tmp_path / "a.npz")


def test_parquet_timestamps_are_ids(tmp_path):
    columns = {"id": np.arange(3).astype("datetime64[ms]"), "position": POSITIONS.tolist(), "beam": BEAMS}
    pyarrow.parquet.write_table(pyarrow.table(columns), tmp_path / "a.parquet")
    assert read_file(tmp_path / "a.parquet").sample_ids == [f"1970-01-01 00:00:00.00{index}" for index in range(3)]


@pytest.mark.parametrize(
    ("header", "row", "expected_count"),
    [
        pytest.param(",position_0,position_1,beam\n,m,m,\n", "frame,,,", 1, id="index name"),
        pytest.param(
            "quantity,position_0,position_1,beam\nunit,m,m,\n",
            "frame,,,",
            1,
            id="named levels",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="journal/bugs/index-name-becomes-sample.md"
            ),
        ),
        pytest.param("status,position_0,position_1,beam\n,m,m,\n", "no fix,,,", 2, id="named column"),
        pytest.param(",position_0,position_1,beam\n,m,m,\n", "6,,,", 2, id="numbered empty sample"),
        pytest.param(",position_0,position_1,beam\n,m,m,\n", "frame,,,2", 2, id="label only"),
    ],
)
def test_index_name_below_two_header_rows_is_no_sample(tmp_path, header, row, expected_count):
    (tmp_path / "a.csv").write_text(f"{header}{row}\n7,33.5,-112,3\n")
    assert len(read_file(tmp_path / "a.csv").batch) == expected_count


def test_workbook_is_refused_with_the_remedy(tmp_path):
    (tmp_path / "a.XLSX").write_bytes(b"PK")
    with pytest.raises(InputError, match=r"a\.XLSX: .*save the sheet as CSV"):
        read_file(tmp_path / "a.XLSX")


def test_column_of_text_is_refused_with_its_first_value(tmp_path):
    (tmp_path / "a.csv").write_text("sensor,beam\n45 km/h,1\n50 km/h,2\n")
    with pytest.raises(InputError, match="line 2: sensor = '45 km/h' is not a number"):
        read_file(tmp_path / "a.csv", build_config((1,)))


@pytest.mark.parametrize("note_index", [0, 3])
def test_two_stray_quotes_do_not_join_rows(tmp_path, note_index):
    rows = [["position_0", "position_1", "beam"], *[["1", "2", "3"] for _ in range(3)]]
    for row, note in zip(rows, ["note", '"light rain', 'hail of 1"', "dry"], strict=True):
        row.insert(note_index, note)
    (tmp_path / "a.csv").write_text("".join(",".join(row) + "\n" for row in rows))
    with pytest.raises(InputError, match="line 2: the quote before"):
        read_file(tmp_path / "a.csv")


@pytest.mark.parametrize(
    ("text", "is_ambiguous"),
    [
        ("sensor,beam\n0.5,1", True),
        ("sensor,beam\n0.5,17", False),
        ("sensor,beam\n0.5,4", False),
        ("beam,sensor\n4,4", True),
        ("sensor,beam\n0.5,07\n0.5,0", True),
    ],
)
def test_last_cell_without_a_line_end_is_refused_if_it_may_grow(tmp_path, text, is_ambiguous):
    (tmp_path / "a.csv").write_text(text)
    with pytest.raises(InputError, match="has no line end") if is_ambiguous else nullcontext():
        assert len(read_file(tmp_path / "a.csv", replace(build_config((1,)), beam_count=32)).batch) == 1


def test_growing_file_gives_its_complete_rows_at_any_length(tmp_path):
    for length in range(CSV.index("\n8,") + 1, len(CSV) + 1):
        (tmp_path / "a.csv").write_text(CSV[:length])
        (file,) = read_sample_files(CONFIG, [tmp_path / "a.csv"], is_growing=True)
        np.testing.assert_array_equal(file.batch.inputs["position"], POSITIONS[: CSV[:length].count("\n") - 1])


def test_long_cloud_in_a_cell_is_not_padded(tmp_path):
    cloud = np.arange(60_000.0).reshape(-1, 3) / 7
    (tmp_path / "a.csv").write_text(f'sensor,beam\n"{cloud.tolist()}",1\n[],2\n"[[1, 2, 3]]",3\n')
    readings = read_file(tmp_path / "a.csv", build_config((-1, 3))).batch.inputs["sensor"]
    assert [row.tolist() for row in readings] == [cloud.tolist(), [], [[1, 2, 3]]]


@pytest.mark.parametrize("permutation", list(permutations(range(3))))
def test_parquet_tensor_has_its_logical_order(tmp_path, permutation):
    physical = np.arange(48.0).reshape(2, 2, 3, 4)
    expected = physical.transpose(0, *(axis + 1 for axis in permutation)).copy()
    rows = physical.reshape(2, -1).tolist()
    tensor_type = pyarrow.fixed_shape_tensor(pyarrow.float64(), (2, 3, 4), permutation=permutation)
    storage = pyarrow.array(rows, tensor_type.storage_type)
    table = pyarrow.table({"sensor": pyarrow.ExtensionArray.from_storage(tensor_type, storage), "beam": [1, 2]})
    pyarrow.parquet.write_table(table, tmp_path / "a.parquet")
    readings = read_file(tmp_path / "a.parquet", build_config(expected.shape[1:])).batch.inputs["sensor"]
    np.testing.assert_array_equal(readings, expected)


@pytest.mark.parametrize(
    ("columns", "expected_message"),
    [
        ({"position": [[1, 2], [3]]}, r"position: row 1: shape \(1,\), but another row has shape \(2,\)"),
        ({"radar": [[[1, 2, 3], [4, 5]]] * 2}, "radar: its inner lists differ in length"),
        ({"id": [1.0, 2.0**60]}, "id: row 1: .* expected an exact integer"),
        ({"position": pyarrow.array([[("x", 1)]] * 2, pyarrow.map_("str", "i1"))}, "position: "),
        ({"id": [1, None]}, "id: row 1: got nan"),
    ],
)
def test_bad_parquet_is_named(tmp_path, columns, expected_message):
    table = pyarrow.table({"position": [[1, 2], [3, 4]], "beam": [1, 2], **columns})
    pyarrow.parquet.write_table(table, tmp_path / "a.parquet")
    with pytest.raises(InputError, match=expected_message):
        read_file(tmp_path / "a.parquet")


@pytest.mark.parametrize("reading_shape", [(1,), (4,), (1, 3), (5, 3)])
@pytest.mark.parametrize("is_variable", [False, True])
def test_matlab_file_of_one_sample_in_nested_structs(tmp_path, reading_shape, is_variable):
    readings = np.arange(np.prod(reading_shape)).reshape(1, *reading_shape)
    scipy.io.savemat(tmp_path / "a.mat", {"run": {"data": {"sensor": readings, "beam": 3}, "gain": 2}})
    config = build_config((-1, *reading_shape[1:]) if is_variable else reading_shape)
    np.testing.assert_array_equal(pad_readings(read_file(tmp_path / "a.mat", config).batch.inputs["sensor"]), readings)


def test_sparse_matlab_variable_is_refused_with_the_remedy(tmp_path):
    scipy.io.savemat(tmp_path / "a.mat", {"position": POSITIONS, "beam": scipy.sparse.eye(3, 4).tocsc()})
    with pytest.raises(InputError, match=r"save full\(beam\)"):
        read_file(tmp_path / "a.mat")


def test_matlab_structs_with_equal_fields_must_be_chosen(tmp_path):
    structs = {"train": {"position": POSITIONS + 1, "beam": BEAMS}, "test": {"position": POSITIONS, "beam": BEAMS}}
    scipy.io.savemat(tmp_path / "a.mat", {"id": [7, 8, 9], **structs})
    with pytest.raises(InputError, match="cannot tell which of the columns"):
        read_file(tmp_path / "a.mat")
    check_samples(read_file(tmp_path / "a.mat", columns=["position=test.position", "beam=test.beam"]))


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("33.4,-111.9,3\nposition_0,position_1,beam\n33.5,-112,0\n", "line 1 is above the header"),
        ("note,position_0,position_1,beam\n,1,2,3\n,1,2,3\nMax,1,2,3\n", "line 4 .* may be a sample or a summary"),
    ],
    ids=["tail of a log", "note at a stop"],
)
def test_row_that_may_be_a_sample_is_not_dropped(tmp_path, text, message):
    (path := tmp_path / "log.csv").write_text(text)

    with pytest.raises(InputError, match=message):
        read_file(path)


def test_rolling_log_counts_a_first_row_without_values(tmp_path):
    (path := tmp_path / "log.csv").write_text("status,position_0,position_1,beam\nno fix,,,\nok,1,2,3\n")

    (file,) = read_sample_files(CONFIG, [path], source=Source(first_row_index=5))

    assert len(file.batch) == 2
