"""Under which later configurations a stored or pinned head serves."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.config import TaskDefinition
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.subset_heads import SUBSET_KEY_PREFIX
from sheafmesh.node import checkpoint as records
from sheafmesh.node.saved_model import PinnedModel, decode_saved_model, encode_arrays
from tests.node.lone_node import change_fleet, create_noisy_samples


def redefine_beam(config, **arguments):
    return change_fleet(config, tasks=config.fleet.tasks | {"beam": TaskDefinition(arguments=arguments)})


@pytest.mark.parametrize("sources", ["shared", "local", "lost_branch"])
def test_head_of_a_redefined_task_is_not_restored(start_node, sources):
    lone = start_node(sources)
    task = TaskDefinition(factory="classification", arguments={"class_count": lone.config.beam_count})

    with pytest.raises(ValueError, match="another definition of task 'beam'"):
        records.restore_model(change_fleet(lone.config, tasks={"beam": task}), lone.store.load_checkpoint())


def test_pin_outlasts_another_power_unit(start_node):
    lone = start_node("pinned")

    lone.restart_node(redefine_beam(lone.config, power_unit="linear"))

    assert lone.run_rounds(2)[-1].has_task("beam")


def test_pin_without_one_of_its_sensors_answers_as_it_did_a_request_without_it(start_node):
    lone = start_node("pinned")
    config = replace(lone.config, sensors=("position",))
    inputs = create_noisy_samples(config, 50, seed=2).inputs
    expected = Predictor(lone.config).predict(lone.run_rounds(1)[-1].model, "beam", inputs)

    lone.restart_node(config)

    served_models = lone.run_rounds(2)
    assert served_models
    np.testing.assert_allclose(Predictor(config).predict(served_models[-1].model, "beam", inputs), expected, atol=1e-6)


def test_pin_of_a_release_without_subset_heads_needs_all_of_its_sensors(start_node):
    lone = start_node("pinned")
    saved = decode_saved_model(lone.store.load_checkpoint().records[records.PINNED_RECORD])
    private = saved.restore_state(lone.config).private
    private = {key: array for key, array in private.items() if not key.startswith(SUBSET_KEY_PREFIX)}
    record = msgspec.msgpack.encode(replace(saved, private=encode_arrays(private)))

    with pytest.raises(ValueError, match="needs radar readings"):
        PinnedModel.restore(replace(lone.config, sensors=("position",)), record)
