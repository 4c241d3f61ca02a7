"""Earlier models must not hold a small node at an encoder that had barely trained, or at withdrawn labels."""

from dataclasses import replace

import pytest

from sheafmesh.model.state import LogEvidence, LogPosition, TrainingPlan
from sheafmesh.node import checkpoint
from sheafmesh.node.definition import compute_encoder_digests, describe_model
from sheafmesh.node.ensemble_trainer import CurrentModel, EnsembleTrainer
from sheafmesh.node.local_model import LabelCoupler, SharedRound
from sheafmesh.node.selection import Candidate, Source
from tests.model.support import build_config, create_encoders, create_trainer, render_samples

CONFIG = build_config(("position",), ("beam",))
ROW_COUNT = 40


def create_candidate(source, result):
    return Candidate(source, result.model, result.task_scores, result.scored_rows, result.fit_errors, result.drift)


def list_member_rounds(evidence_by_round, step_interval=1, fork_round=None):
    """Return the rounds of the last members. The model is constant, so only the log's history decides on them."""
    trainer, encoders = create_trainer(CONFIG, render_samples(CONFIG, ROW_COUNT)), create_encoders(CONFIG)
    trained, ensemble = trainer.train_round(encoders, {}, None), EnsembleTrainer(CONFIG, {})
    candidate = create_candidate(Source.SHARED, trained)
    definition = describe_model(CONFIG, compute_encoder_digests(CONFIG.fleet))
    for number, evidence in enumerate(evidence_by_round, 1):
        plan = TrainingPlan(
            evidence={"position": LogEvidence(evidence, evidence, number == fork_round)},
            positions={"position": LogPosition((1, 1, number), lambda _: True)},
        )
        result = replace(trained, updates={}) if number % step_interval else trained
        shared = SharedRound(number, result, encoders, plan, trainer.buffer, LabelCoupler({}), b"", ())
        current = CurrentModel(candidate, candidate.scored_rows, definition, {"position": evidence}, b"")
        records = ensemble.train_round(current, shared, True, create_candidate).records
    return [member.model.round for member in checkpoint.decode_members(records)]


@pytest.mark.parametrize(("step_interval", "expected"), [(1, [6, 12]), (3, [18, 36])])
def test_rounds_whose_steps_do_not_finish_delay_the_members(step_interval, expected):
    assert list_member_rounds([600] * 40, step_interval) == expected


@pytest.mark.parametrize(("fork_round", "expected"), [(None, [21, 27]), (17, [15, 21])])
def test_immediate_replacement_of_the_last_member_stays_only_after_a_lost_fork(fork_round, expected):
    assert list_member_rounds([30] * 14 + [200] + [600] * 20, fork_round=fork_round) == expected


@pytest.mark.parametrize(("later_evidence", "is_replaced"), [(ROW_COUNT, False), (600, True)])
def test_members_from_deleted_labels_leave_once_the_log_has_learned_from_others(later_evidence, is_replaced):
    rounds = list_member_rounds([3000] * 14 + [ROW_COUNT] + [later_evidence] * 20)

    assert [number > 14 for number in rounds] == [is_replaced] * 2
