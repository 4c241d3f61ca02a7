"""A further change during an open rollout keeps the intermediate model, if that has weight."""

import pytest
from msgspec.structs import replace
from torch import nn

from sheafmesh.config import load_fleet_definition
from sheafmesh.config.encoder_history import EncoderHistory
from sheafmesh.config.loading import list_earlier_fleet_paths
from sheafmesh.mixture.records import decode_selection, store_selection
from sheafmesh.model import served_head
from sheafmesh.node.checkpoint import restore_model
from sheafmesh.node.definition import compute_encoder_digest
from sheafmesh.runtime.daemon.replaced_definition import keep_replaced_definition
from sheafmesh.storage.types import Commit
from tests.node.lone_node import LONE_CONFIG, LoneNode, change_encoder


class ColumnEncoder(nn.Linear):
    """Reads two columns. Only the columns 0 and 1 determine the label, so chance is 25%."""

    def __init__(self, input_shape, embedding_size, columns):
        super().__init__(len(columns), embedding_size)
        self.columns = columns

    def forward(self, readings):
        return super().forward(readings[:, self.columns])


def build_config(*columns):
    fields = {"factory": f"{__name__}:ColumnEncoder", "arguments": {"columns": list(columns)}, "normalization": "none"}
    return replace(change_encoder(LONE_CONFIG, "position", **fields), sensors=("position",))


BAD, GOOD, MEDIOCRE, OTHER_BAD = build_config(2, 3), build_config(0, 1), build_config(0, 4), build_config(5, 6)


def get_digest(config):
    return compute_encoder_digest(config.fleet, "position")


def list_slot_digests(lone):
    slots = decode_selection(lone.store.load_checkpoint().records).slots
    return {slot.digests["position"] for slot in slots.values()}


def measure_accuracies(lone, round_count):
    return [lone.measure_accuracy(served.model) for served in lone.run_rounds(round_count)]


@pytest.fixture(autouse=True)
def no_kernel_head(monkeypatch):
    monkeypatch.setattr(served_head, "compute_source_weights", lambda *_: {})  # A kernel head would hide the encoder.


@pytest.fixture
def lone():
    """It serves GOOD in an open rollout that replaces BAD."""
    lone = LoneNode(BAD)
    assert measure_accuracies(lone, 3)[-1] < 40
    lone.restart_node(GOOD)
    assert measure_accuracies(lone, 5)[-1] > 68
    assert decode_selection(lone.store.load_checkpoint().records).is_rollout_open
    return lone


@pytest.mark.parametrize("configs", [[OTHER_BAD], [MEDIOCRE], [OTHER_BAD, MEDIOCRE], [OTHER_BAD, GOOD]])
def test_further_change_keeps_the_better_intermediate_model(lone, configs):
    for config in configs:
        assert lone.measure_accuracy(restore_model(config, lone.store.load_checkpoint())) > 68
        lone.restart_node(config)
        assert min(measure_accuracies(lone, 14 if config is configs[-1] else 2)) > 68


def test_intermediate_model_with_less_weight_stays_beside_the_replaced_one(lone):
    checkpoint = lone.store.load_checkpoint()
    selection = decode_selection(checkpoint.records)
    slots = {key: replace(slot, weights={"beam": {"": 0.8}}) for key, slot in selection.slots.items()}
    records = store_selection(checkpoint.records, replace(selection, slots=slots))
    lone.store.write_commit(Commit(checkpoint.round + 1, records, ()))

    lone.restart_node(MEDIOCRE)

    assert min(measure_accuracies(lone, 14)[1:]) > 68
    selection = decode_selection(lone.store.load_checkpoint().records)
    assert selection.slots[selection.replaced_id].digests["position"] == get_digest(BAD)


def test_intermediate_model_without_weight_leaves():
    lone = LoneNode(GOOD)
    for config in (BAD, OTHER_BAD):
        lone.run_rounds(3)
        lone.restart_node(config)

    assert min(measure_accuracies(lone, 3)) > 68
    assert list_slot_digests(lone) == {get_digest(GOOD)}


def test_return_to_the_first_encoder_withdraws_the_intermediate_one_and_resumes_the_log(lone):
    lone.restart_node(MEDIOCRE)
    lone.run_rounds(2)
    assert any(get_digest(BAD) in key for key in lone.store.load_checkpoint().records)

    lone.restart_node(BAD)

    assert max(measure_accuracies(lone, 4)) < 40
    assert not decode_selection(lone.store.load_checkpoint().records).is_rollout_open


@pytest.mark.parametrize("last_config", [MEDIOCRE, OTHER_BAD])
def test_missed_rollback_withdraws_the_intermediate_model(lone, last_config):
    lone.restart_node(MEDIOCRE)
    lone.run_rounds(2)
    history = EncoderHistory().add_digests([get_digest(item) for item in (BAD, GOOD, MEDIOCRE, BAD, last_config)])

    lone.restart_node(replace(last_config, encoder_histories={"position": history}))

    assert max(measure_accuracies(lone, 3)) < 68
    assert list_slot_digests(lone) == {get_digest(BAD)}


def test_both_retained_definitions_are_written_for_a_wipe(lone, tmp_path):
    config = replace(MEDIOCRE, identity_file=str(tmp_path / "identity.key"))

    keep_replaced_definition(config, lone.store.load_checkpoint().records)

    fleets = map(load_fleet_definition, list_earlier_fleet_paths(tmp_path))
    assert [compute_encoder_digest(fleet, "position") for fleet in fleets] == [get_digest(BAD), get_digest(GOOD)]
