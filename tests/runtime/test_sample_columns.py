"""Headings and label text are read by the declared type of their array."""

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest
import scipy.io
from msgspec.structs import replace

from sheafmesh.config import InputError, TaskDefinition
from sheafmesh.runtime.ingestion import read_sample_files
from sheafmesh.runtime.samples.files import ArraySpecification
from sheafmesh.runtime.samples.files.columns import ColumnKind, ColumnType
from sheafmesh.tasks import Task
from tests.data.support import build_config
from tests.support import CONFIG

NO_LABEL = -1


class WordLengthTask(Task):
    output_size = 1

    def convert_labels(self, array):
        return np.char.str_len(array)[:, None] if array.dtype.kind == "U" else array

    def compute_metrics(self, predictions, labels):
        return {}


def build_task_config(factory, **arguments):
    config = build_config((1,))
    tasks = {"label": TaskDefinition(factory=factory, arguments=arguments)}
    return replace(config, fleet=replace(config.fleet, tasks=tasks), tasks=("label",))


def read_labels(path, config, values):
    if path.suffix == ".csv":
        path.write_text("label,sensor\n" + "".join(f"{value},0\n" for value in values))
    elif path.suffix == ".mat":
        scipy.io.savemat(path, {"label": np.array(values, object), "sensor": np.zeros(len(values))})
    else:
        pyarrow.parquet.write_table(pyarrow.table({"label": values, "sensor": np.zeros(len(values))}), path)
    return read_sample_files(config, [path])[0].batch.labels["label"]


def read_class_indices(path, classes, values):
    labels = read_labels(path, build_task_config("classification", classes=classes), values)
    return np.where(np.isnan(labels[:, 0]), NO_LABEL, labels.argmax(axis=1)).tolist()


@pytest.mark.parametrize("name", ["a.csv", "a.parquet", "a.mat"])
@pytest.mark.parametrize(
    ("classes", "values", "expected_indices"),
    [
        (["yes", "no"], ["No", "yes", "", "TRUE"], [1, 0, NO_LABEL, 0]),
        (["car", "none", "NA", "total"], ["none", "NA", "n/a", "total"], [1, 2, NO_LABEL, 3]),
        (["1", "2", "3"], ["1", "3.0", "-1"], [0, 2, NO_LABEL]),
        (["1", "0"], ["0", "1"], [1, 0]),
        (["car", "bus"], ["1", "0.0", "bus"], [1, 0, 1]),
    ],
)
def test_class_names_precede_other_readings_of_a_cell(tmp_path, name, classes, values, expected_indices):
    assert read_class_indices(tmp_path / name, classes, values) == expected_indices


@pytest.mark.parametrize("classes", [["van", "Bus 2", "car"], ["2", "1", "10"], ["1", "2", "3"]])
def test_one_hot_columns_follow_their_class_names(tmp_path, classes):
    headings = ",".join(f"label_{name}" for name in reversed(classes))
    (tmp_path / "a.csv").write_text(f"sensor,{headings}\n0,True,False,False\n0,0,1,0\n")
    (file,) = read_sample_files(build_task_config("classification", classes=classes), [tmp_path / "a.csv"])
    assert file.batch.labels["label"].argmax(axis=1).tolist() == [2, 1]


def test_columns_that_may_be_class_names_or_indices_are_refused(tmp_path):
    (tmp_path / "a.csv").write_text("sensor,label_0,label_1\n0,1,0\n")
    with pytest.raises(InputError, match="label: cannot tell which of the columns"):
        read_sample_files(build_task_config("classification", classes=["1", "0"]), [tmp_path / "a.csv"])


@pytest.mark.parametrize(("classes", "true_index"), [(["yes", "no"], 0), (["no", "yes"], 1), (["clear", "blocked"], 1)])
def test_parquet_booleans_select_the_class_that_means_them(tmp_path, classes, true_index):
    indices = read_class_indices(tmp_path / "a.parquet", classes, [True, None, False])
    assert indices == [true_index, NO_LABEL, 1 - true_index]


@pytest.mark.parametrize(
    ("name", "classes", "values"),
    [("a.csv", ["yes", "no"], [1, 0]), ("a.csv", ["1", "2"], [0, 1]), ("a.parquet", ["1", "2", "3"], [1, 2])],
)
def test_number_that_may_be_a_name_or_an_index_is_refused(tmp_path, name, classes, values):
    with pytest.raises(InputError, match="label: row 0: got"):
        read_class_indices(tmp_path / name, classes, values)


@pytest.mark.parametrize(
    ("config", "expected_labels"),
    [
        (build_task_config(f"{__name__}:WordLengthTask"), [3, 2, 4, 1]),
        (build_task_config("blockage", horizons_seconds=[0.5]), [1, 0, np.nan, 1]),
    ],
)
def test_task_receives_label_text_unchanged(tmp_path, config, expected_labels):
    labels = read_labels(tmp_path / "a.csv", config, ["yes", "no", "none", "1"])
    np.testing.assert_array_equal(labels[:, 0], expected_labels)


def group_headings(headings, options=()):
    tasks = {
        **CONFIG.fleet.tasks,
        "blockage": TaskDefinition(factory="blockage", arguments={"horizons_seconds": [0.1, 0.25, 0.5]}),
    }
    config = replace(CONFIG, fleet=replace(CONFIG.fleet, tasks=tasks))
    return ArraySpecification.from_config(config, options).group_headings(headings)


@pytest.mark.parametrize(
    "text",
    [
        "blockage_0.1 blockage_0.25 blockage_0.5",
        "blockage_100ms blockage_250ms blockage_500ms",
        "blockage(0.1s) blockage(0.25s) blockage(0.5s)",
        "beam-1 beam-2 beam-3 beam-4",
        "radar_0_x radar_0_y radar_0_z radar_1_x radar_1_y radar_1_z",
        "radar[0][0] radar[0][1] radar[0][2] radar[1][0] radar[1][1] radar[1][2]",
    ],
)
def test_suffixes_order_the_columns(text):
    assert list(group_headings(text.split()[::-1]).values()) == [text.split()]


@pytest.mark.parametrize(
    "text",
    [
        "blockage_0.2 blockage_0.4 blockage_0.6",
        "beam_-1 beam_0 beam_-2 beam_-3",
        "beam_0 beam_1 beam_2 beam_4",
        "beam beam_2",
        "beam_width",
        "position_lon position_alt",
        "radar_0_0 radar_0_1 radar_1_0 radar_1_1 radar_2_0 radar_2_1",
    ],
)
def test_suffixes_that_do_not_match_the_shape_are_refused(text):
    with pytest.raises(InputError, match="cannot tell which of the columns"):
        group_headings(text.split())


@pytest.mark.parametrize(
    "unit", ["[m]", "(km/h)", "[m/s^2]", "(m/s²)", "(°C)", "[dBm]", "(%)", "[-]", "(µs)", "[Mbit/s]"]
)
def test_unit_is_no_part_of_a_heading(unit):
    assert group_headings([f"beam {unit}", "beam (std)"]) == {"beam": [f"beam {unit}"]}


def test_columns_that_only_start_with_a_name_are_ignored():
    headings = ["position_accuracy", "position_x", "position_y", "beam", "beam_width", "blockage_source"]
    assert group_headings(headings, ["blockage="]) == {"position": ["position_x", "position_y"], "beam": ["beam"]}


@pytest.mark.parametrize(
    ("text", "expected_text"),
    [
        ("p_10 p_9 p_11", "p_9 p_10 p_11"),
        ("p_-6 p_-3 p_0 p_3", "p_-6 p_-3 p_0 p_3"),
        ("p_0.1 p_0.25 p_0.5", "p_0.1 p_0.25 p_0.5"),
        ("p_0.5 p_0.1 p_0.25 p_1", None),
        ("p_m6 p_m3 p_p3", None),
    ],
)
def test_wildcard_matches_ascend_or_are_refused(text, expected_text):
    if expected_text is None:
        with pytest.raises(InputError, match="is ambiguous"):
            group_headings(text.split(), ["beam=p_*"])
    else:
        assert group_headings(text.split(), ["beam=p_*"]) == {"beam": expected_text.split()}


@pytest.mark.parametrize("other_name", ["radar1", "radar_1"])
@pytest.mark.parametrize("own_headings", [[], ["radar_0", "radar_1"], ["Radar0", "Radar1"]])
def test_columns_of_another_nodes_numbered_sensor_are_skipped(other_name, own_headings):
    specification = ArraySpecification({"radar": ColumnType(ColumnKind.READING, (2,))}, other_names={other_name})

    groups = specification.group_headings([*own_headings, f"{other_name}_0", f"{other_name}_1"])

    assert groups == ({"radar": own_headings} if own_headings else {})
