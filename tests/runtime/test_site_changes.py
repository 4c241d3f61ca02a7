"""Declared changes on a running node: the routes, their durability, and the upgrade of an inferred correction."""

import shutil
import time

import numpy as np
import pytest

from sheafmesh.node.problems import find_own_problems
from sheafmesh.runtime.client import NodeRequestError
from sheafmesh.runtime.daemon.site_file import list_copy_paths
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.types import SampleSelection
from tests.model.site_model import create_powers
from tests.runtime.support import NodeProcess, build_config, wait_until

OLD_ROW_COUNT = 150


def draw_rows(first_id, row_count, shift_beams=0, factor=1):
    rng = np.random.default_rng(first_id)
    offsets = rng.random(row_count)
    positions = factor * rng.normal(np.column_stack([100 * offsets, 0 * offsets + 20]), 0.5)
    beams = create_powers(6 + 16 * offsets + shift_beams)
    return {"id": np.arange(first_id, first_id + row_count), "position": positions, "beam": beams}


def wait_for_answers(node, **site):
    """Wait until the node picks the beams of the site that `draw_rows` has with these arguments."""
    rows = draw_rows(10**6, 100, **site)

    def is_accurate():
        picks = node.client.predict("beam", {"position": rows["position"]})[1].argmax(axis=1)
        return np.mean(np.abs(picks - rows["beam"].argmax(axis=1)) <= 1) > 0.85

    wait_until(is_accurate)


def list_changes(node):
    return node.client.list_site_changes()["changes"]


@pytest.fixture
def node(tmp_path):
    with NodeProcess(build_config(tmp_path, sensors=("position",), tasks=("beam",), beam_count=32)) as node:
        node.client.ingest(draw_rows(0, OLD_ROW_COUNT))
        wait_for_answers(node)
        yield node


def test_move_is_dated_back_outlasts_a_kill_and_a_wipe_and_can_be_withdrawn(node):
    batches = draw_rows(0, OLD_ROW_COUNT), draw_rows(OLD_ROW_COUNT, 6, shift_beams=5)
    node.client.ingest(batches[1])

    change = node.client.declare_site_change("antenna", first_sample_id=OLD_ROW_COUNT)
    node.kill_process()
    node.start_process()

    assert change["previous_sample_id"] == str(OLD_ROW_COUNT - 1)
    wait_for_answers(node, shift_beams=5)
    estimate = wait_until(lambda: list_changes(node)[0]["estimate"])
    assert (estimate["sample_count"], estimate["shifts"]["beam"]) == (6, pytest.approx(5, abs=0.8))
    with open_reader(node.config.data_directory, node.config) as reader:
        stored = reader.load_samples().labels["beam"].argmax(axis=1)
    np.testing.assert_array_equal(stored, np.concatenate([batch["beam"].argmax(axis=1) for batch in batches]))

    node.kill_process()
    shutil.rmtree(node.config.data_directory)
    node.start_process()
    for batch in batches:
        node.client.ingest(batch)
    wait_for_answers(node, shift_beams=5)

    node.client.withdraw_site_change(change["id"])
    wait_for_answers(node)
    assert not list_changes(node)


@pytest.mark.parametrize("lost_row_count", [8, 40])
def test_move_keeps_its_position_if_the_last_samples_before_it_do_not_return_after_a_wipe(node, lost_row_count):
    for first_id in range(1000, 1000 + lost_row_count, 2):
        node.client.ingest(draw_rows(first_id, 2))
    node.client.declare_site_change("antenna")
    node.kill_process()
    shutil.rmtree(node.config.data_directory)
    node.start_process()

    node.client.ingest(draw_rows(0, OLD_ROW_COUNT))
    node.client.ingest(draw_rows(OLD_ROW_COUNT, 6, shift_beams=5))

    wait_for_answers(node, shift_beams=5)
    wait_until(lambda: list_changes(node)[0]["estimate"]["sample_count"] == 6)


def test_declared_factor_applies_without_a_label_and_only_once(node):
    for _ in range(2):
        node.client.declare_site_change("unit", sensor="position", factor=3.28, change_id="feet")
    with pytest.raises(NodeRequestError, match="409: 'feet' already declares"):
        node.client.declare_site_change("unit", sensor="position", factor=3.28)

    wait_for_answers(node, factor=3.28)

    # A machine that is restored from a backup has only the copy in the data directory.
    node.kill_process()
    list_copy_paths(node.config)[0].unlink()
    node.start_process()
    assert [change["id"] for change in list_changes(node)] == ["feet"]


def test_bad_declaration_is_refused_and_changes_nothing(node):
    for arguments, message in [
        ({"kind": "storm"}, "400: .*kind"),
        ({"kind": "unit"}, "400: .*needs a sensor"),
        ({"kind": "unit", "sensor": "radar"}, "400: sensor = 'radar': expected one of position"),
        ({"kind": "unit", "sensor": "position", "factor": 0}, "400: .*factor"),
        ({"kind": "antenna", "factor": 2}, "400: .*takes no factor"),
        ({"kind": "antenna", "time": time.time() + 3600}, "400: .*in the future"),
        ({"kind": "antenna", "time": "noon"}, "400: time = 'noon'"),
        ({"kind": "antenna", "time": "1h", "first_sample_id": 3}, "400: .*at most one"),
        ({"kind": "antenna", "first_sample_id": "absent"}, "404: .*absent"),
        ({"kind": "antenna", "change_id": "two words"}, "400: .*id"),
    ]:
        with pytest.raises(NodeRequestError, match=message):
            node.client.declare_site_change(**arguments)
    with pytest.raises(NodeRequestError, match="404: no declaration"):
        node.client.withdraw_site_change("absent")

    assert not list_changes(node)


def test_suspected_move_is_a_problem_and_a_metric_and_names_its_first_sample(node):
    node.client.ingest(draw_rows(OLD_ROW_COUNT, 60, shift_beams=5))

    move = wait_until(lambda: node.client.list_site_changes()["suspected_move"])

    assert int(move["first_sample_id"]) == pytest.approx(OLD_ROW_COUNT, abs=6)
    assert "sheafmesh site antenna-moved" in dict(find_own_problems(node.client.get_status()))["antenna moved?"]
    assert b"sheafmesh_suspected_move 1.0" in node.send_request("GET", "/metrics")[1]
    node.client.declare_site_change("antenna", first_sample_id=move["first_sample_id"])
    wait_until(lambda: node.client.get_status()["site"]["suspected_move"] is None)
    wait_for_answers(node, shift_beams=5)


def test_declaration_keeps_its_position_when_the_samples_before_it_are_deleted(node):
    node.client.declare_site_change("antenna")
    node.client.ingest(draw_rows(OLD_ROW_COUNT, 6, shift_beams=5))

    node.client.delete_samples(SampleSelection(ids=list(map(str, range(OLD_ROW_COUNT - 20, OLD_ROW_COUNT)))))
    node.kill_process()
    node.start_process()

    wait_for_answers(node, shift_beams=5)


@pytest.mark.parametrize(
    ("fields", "site"),
    [({"kind": "antenna"}, {"shift_beams": 5}), ({"kind": "unit", "sensor": "position"}, {"factor": 50}), (None, {})],
)
def test_correction_that_only_the_stored_model_shows_becomes_a_declaration(node, fields, site):
    """A release before 0.6.0 leaves such a model, and no file of declarations."""
    if fields:
        node.client.declare_site_change(**fields)
    node.client.ingest(draw_rows(OLD_ROW_COUNT, 12, **site))
    wait_for_answers(node, **site)
    node.kill_process()
    for path in list_copy_paths(node.config):
        path.unlink(missing_ok=True)

    node.start_process()

    expected = [("upgrade-1", fields["kind"], str(OLD_ROW_COUNT - 1))] if fields else []
    assert [(item["id"], item["kind"], item["previous_sample_id"]) for item in list_changes(node)] == expected
    first_round = wait_until(lambda: node.client.get_status()["round"])
    wait_until(lambda: node.client.get_status()["round"] > first_round + 3)
    wait_for_answers(node, **site)
