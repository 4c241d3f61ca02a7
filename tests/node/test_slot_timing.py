"""When a model is frozen into a slot, and when deleted labels make it leave."""

from dataclasses import replace

import numpy as np
import pytest

from sheafmesh.mixture.selection import Selection, Source
from sheafmesh.model import distillation
from sheafmesh.model.state import LogEvidence, LogPosition, TrainingPlan
from sheafmesh.node.definition import compute_encoder_digests, describe_model
from sheafmesh.node.local_model import LabelCoupler, SharedRound
from sheafmesh.node.slot_backup import decode_backup, describe_backup, encode_backup
from sheafmesh.node.slots import SlotTable
from tests.model.support import build_config, create_encoders, create_trainer, render_samples

CONFIG = build_config(("position",), ("beam",))
ROW_COUNT = 40
TRAINED = LogEvidence(600, 600)
RELEARNING = LogEvidence(600, 600, unlearning_id=15, is_relearning=True)
RELEARNED = RELEARNING._replace(is_relearning=False)


def list_slot_rounds(
    logs, step_interval=1, deletion_round=None, last_serving_round=1000, kept_count=20, has_new_labels=False
):
    """Return the rounds of the last slots. The model is constant, so only the history of `logs` decides on them."""
    samples, encoders = render_samples(CONFIG, ROW_COUNT), create_encoders(CONFIG)
    trainer = create_trainer(CONFIG, samples)
    trained = trainer.train_round(encoders, {}, None)
    slots = SlotTable(CONFIG, describe_model(CONFIG, compute_encoder_digests(CONFIG.fleet)), {})
    for number, log in enumerate(logs, 1):
        if number == deletion_round:
            kept = samples.select_rows(slice(kept_count))
            labels = {"beam": kept.labels["beam"][::-1].copy()} if has_new_labels else kept.labels
            trainer.add_samples(replace(kept, labels=labels, is_replacement=True, withdrawn_count=20))
        plan = TrainingPlan(evidence={"position": log}, positions={"position": LogPosition((1, 1, number), bool)})
        if log.has_lost_fork:
            trained = replace(trained, model=replace(trained.model, encoders={"position": -encoders["position"]}))
        result = replace(trained, updates={}) if number % step_interval else trained
        shared = SharedRound(number, result, encoders, plan, trainer.buffer, LabelCoupler({}), b"")
        shared = shared._replace(is_serving=number <= last_serving_round)
        slots.update_slots(Selection(), Source.SHARED, trained.model, shared)
    return [model.slot.round for model in slots.models.values()]


@pytest.mark.parametrize(("step_interval", "expected"), [(1, [6, 12]), (3, [18, 36])])
def test_rounds_whose_steps_do_not_finish_delay_the_snapshots(step_interval, expected):
    assert list_slot_rounds([TRAINED] * 40, step_interval) == expected


@pytest.mark.parametrize("last_serving_round", [1000, 14], ids=["serving", "catching_up"])
def test_model_from_before_a_retraining_stays_while_the_log_relearns(last_serving_round):
    assert 14 in list_slot_rounds([TRAINED] * 14 + [RELEARNING] * 50, last_serving_round=last_serving_round)


def test_models_that_have_learned_deleted_labels_leave_once_the_log_has_relearned():
    logs = [TRAINED] * 14 + [RELEARNING] * 5

    assert list_slot_rounds([*logs, RELEARNED]) == []
    assert list_slot_rounds(logs + [RELEARNED] * 20) == [26, 32]


def test_model_from_before_a_retraining_stays_while_the_relearning_is_incomplete():
    logs = [TRAINED] * 14 + [RELEARNING] * 5 + [RELEARNED._replace(is_relearning_incomplete=True)] * 9

    assert 14 in list_slot_rounds(logs)
    assert list_slot_rounds([*logs, RELEARNED]) == []
    assert 14 not in list_slot_rounds(logs, deletion_round=25)


def test_overdue_snapshot_is_distilled_after_each_retraining_and_backed_up_with_the_shared_weights(monkeypatch):
    monkeypatch.setattr(distillation, "STEP_COUNT", 1)
    monkeypatch.setattr(distillation, "MAX_ERROR_FRACTION", np.inf)
    encoders, trainer = create_encoders(CONFIG), create_trainer(CONFIG, render_samples(CONFIG, ROW_COUNT))
    trained, retrained = trainer.train_round(encoders, {}, None), {"position": -encoders["position"]}
    slots = SlotTable(CONFIG, describe_model(CONFIG, compute_encoder_digests(CONFIG.fleet)), {})
    incomplete, states = RELEARNED._replace(is_relearning_incomplete=True), []
    for number, log in enumerate([TRAINED] * 6 + [incomplete] * 3 + [incomplete._replace(unlearning_id=16)] * 2, 1):
        position = LogPosition((1, 1, number), lambda _: True)
        plan = TrainingPlan(evidence={"position": log}, positions={"position": position})
        shared = SharedRound(number, trained, retrained, plan, trainer.buffer, LabelCoupler({}), b"")
        slots.update_slots(Selection(), Source.SHARED, trained.model, shared)
        for item in slots.models.values():
            item.fit_heads(shared, None)
        states.append({key: (item.slot, item.records, item.result.model) for key, item in slots.models.items()})

    assert [item[2][0].is_distilled for item in states[6:]] == [False, False, True, False, True]
    slot, records, model = states[8][1]
    (saved,) = decode_backup(encode_backup(describe_backup(Selection(slots={1: slot})), records))
    assert slot.is_distilled and not np.array_equal(model.encoders["position"], encoders["position"])
    np.testing.assert_array_equal(saved.model.restore_state(CONFIG).encoders["position"], encoders["position"])
    assert not (saved.slot.is_distilled or saved.model.distilled_ids or saved.model.shared_encoders)


def test_node_keeps_no_model_that_has_learned_its_own_deleted_labels():
    assert list_slot_rounds([TRAINED] * 16 + [RELEARNING], deletion_round=14) == []


@pytest.mark.parametrize(
    ("kept_count", "has_new_labels", "expected"),
    [(40, False, [6, 12]), (39, False, [6, 12]), (33, False, []), (40, True, [])],
)
def test_only_withdrawn_rows_that_a_model_has_learned_count_against_it(kept_count, has_new_labels, expected):
    """The rest of the 20 withdrawn rows arrived after the snapshots."""
    assert (
        list_slot_rounds([TRAINED] * 15, deletion_round=14, kept_count=kept_count, has_new_labels=has_new_labels)
        == expected
    )


@pytest.mark.parametrize(("last_serving_round", "expected"), [(1000, [3]), (1, [3]), (0, [])])
def test_lost_branch_is_frozen_also_during_a_catch_up(last_serving_round, expected):
    logs = [TRAINED] * 3 + [TRAINED._replace(has_lost_fork=True)]

    assert list_slot_rounds(logs, last_serving_round=last_serving_round) == expected


def test_node_that_has_never_served_freezes_nothing():
    assert list_slot_rounds([TRAINED] * 14 + [RELEARNING], last_serving_round=0) == []
