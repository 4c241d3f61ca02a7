"""Labels and readings keep their meaning, whichever type or column names carry them."""

import numpy as np
import pytest
import scipy.io
from msgspec.structs import replace

from sheafmesh.config import InputError, TaskDefinition
from sheafmesh.runtime.client import NodeClient, SampleSelection
from sheafmesh.runtime.ingestion import read_sample_files
from sheafmesh.runtime.samples.files.columns import ArraySpecification, ColumnKind, ColumnType
from sheafmesh.storage.ragged import build_ragged
from tests.runtime.support import NodeProcess, build_config
from tests.runtime.test_sample_files import read_file
from tests.support import CONFIG

POSITIONS = np.eye(3, 2)


def build_fields(*classes):
    task = TaskDefinition(factory="classification", arguments={"classes": list(classes)})
    return {"fleet": replace(CONFIG.fleet, tasks={"kind": task}), "tasks": ("kind",)}


def test_client_sends_booleans_and_names_with_missing_labels(tmp_path):
    columns = [
        [True, None, False],
        np.ma.array([True, True, False], mask=[0, 1, 0]),
        [[True], [None], [False]],
        np.ma.array([[True], [True], [False]], mask=[[0], [1], [0]]),
        [True, -1, False],
        np.array(["yes", np.nan, "no"], object),
    ]
    with NodeProcess(build_config(tmp_path, **build_fields("yes", "no"))) as node:
        for index, labels in enumerate(columns):
            sample_ids = [f"{index}-{row}" for row in range(3)]
            NodeClient(node.client.url).ingest({"id": sample_ids, "position": POSITIONS, "kind": labels})
            samples = node.client.list_samples(SampleSelection(ids=sample_ids))
            assert [sample["labels"].get("kind") for sample in samples] == [[1, 0], None, [0, 1]]


def test_client_without_a_configuration_follows_the_nodes_shapes(tmp_path):
    with NodeProcess(build_config(tmp_path)) as node:
        node.train_model()
        node.client.pin_model()
        client, radar = NodeClient(node.client.url), np.arange(6.0).reshape(1, 2, 3)
        expected = client.predict("beam", {"radar": radar})[1]
        for readings in (radar.astype(">f8"), radar[:, 0] + 1j * radar[:, 1]):
            np.testing.assert_allclose(client.predict("beam", {"radar": readings})[1], expected, atol=1e-5)
        with pytest.raises(InputError, match="position: row 1"):
            client.predict("beam", {"position": [[1, 2], [1]]})


@pytest.mark.parametrize("labels", [[True, False, False], build_ragged([True, False, np.empty(0)])])
def test_matlab_logicals_name_their_classes(tmp_path, labels):
    scipy.io.savemat(tmp_path / "a.mat", {"run": {"radar": 1j * np.ones((3, 3)), "kind": labels}})
    batch = read_file(tmp_path / "a.mat", replace(CONFIG, **build_fields("yes", "no"))).batch
    assert batch.labels["kind"][:2].tolist() == [[1, 0], [0, 1]]
    assert batch.inputs["radar"][:, 1].all()


def test_matlab_values_of_unknown_order_are_refused(tmp_path):
    samples = np.array([[(np.ones(2), 1)] * 3] * 2, [("position", object), ("beam", object)])
    for variables in ({"samples": samples[0]}, {"position": np.ones((3, 2), object), "beam": [0] * 3}):
        scipy.io.savemat(tmp_path / "a.mat", variables)
        assert len(read_file(tmp_path / "a.mat").batch) == 3
    for variables, message in (
        ({"samples": samples}, "matrix"),
        ({"radar": np.ones((3, 6)), "beam": [0] * 3}, "shape"),
    ):
        scipy.io.savemat(tmp_path / "a.mat", variables)
        with pytest.raises(InputError, match=message):
            read_file(tmp_path / "a.mat")


def test_wildcard_follows_class_names_and_refuses_other_alphabetical_orders():
    config = replace(CONFIG, **build_fields("car", "bus"))
    groups = ArraySpecification.from_config(config, ["kind=t_*"]).group_headings(["t_bus", "t_car"])
    assert groups == {"kind": ["t_car", "t_bus"]}
    for name, headings in (("kind", "t_auto t_coach"), ("radar", "t_imag t_real"), ("position", "t_alt t_lat")):
        with pytest.raises(InputError, match="is ambiguous"):
            ArraySpecification.from_config(config, [f"{name}=t_*"]).group_headings(headings.split())


def test_other_horizons_are_not_read_as_indices():
    specification = ArraySpecification({"blockage": ColumnType(ColumnKind.LABEL, (2,), horizons_seconds=(0.2, 0.5))})
    with pytest.raises(InputError, match="cannot tell"):
        specification.group_headings(["blockage_0.1", "blockage_0.2"])


def test_cells_and_headings_that_resemble_other_names(tmp_path):
    types = dict.fromkeys(("radar", "radar2"), ColumnType(ColumnKind.READING, (3,)))
    groups = {name: [f"{name}_{index}" for index in range(3)] for name in types}
    assert ArraySpecification(types).group_headings([*groups["radar"], *groups["radar2"]]) == groups

    (tmp_path / "a.csv").write_bytes(b"id,position_0,position_1,kind\nradar_1,1,2,kind_1\nradar_2,3,4,kind_2\n\xc3")
    config = replace(CONFIG, **build_fields("kind_1", "kind_2"))
    assert read_sample_files(config, [tmp_path / "a.csv"], is_growing=True)[0].sample_ids == ["radar_1", "radar_2"]
