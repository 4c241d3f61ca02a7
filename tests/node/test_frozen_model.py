"""A frozen model's stepped weights start anew after a withdrawal, and then settle as those of a training one do."""

import gc
import weakref
from dataclasses import replace
from unittest import mock

import numpy as np
import pytest

from sheafmesh.data import buffer, retention
from sheafmesh.mixture.selection import Origin, Slot
from sheafmesh.model import kernel
from sheafmesh.model.state import TrainingPlan
from sheafmesh.node.definition import compute_encoder_digests, describe_model
from sheafmesh.node.frozen_model import FrozenModel
from sheafmesh.node.local_model import LabelCoupler, SharedRound
from sheafmesh.node.saved_model import SavedModel, decode_whole_slot_model
from tests.model.support import build_config, create_trainer, render_samples, train_model
from tests.node.test_slot_backup import delete_samples
from tests.node.test_slots import FULL_ROUND, create_pair, get_members
from tests.sync.log.support import run_round

CONFIG = build_config(("position",), ("beam",))
ROUND_COUNT = 12


def create_retained_model(model):
    saved = SavedModel.create(0, describe_model(CONFIG, compute_encoder_digests(CONFIG.fleet)), model)
    return FrozenModel(CONFIG, 1, Slot(round=0, origin=Origin.ROLLOUT, digests={}), saved, b"")


def reload_model(frozen):
    return FrozenModel(CONFIG, 1, frozen.slot, decode_whole_slot_model(frozen.records, 1), b"")


def run_rounds(model, retained, samples, round_count=ROUND_COUNT):
    """Return the models of a trainer that continues `model`, and of `retained`."""
    trainer = create_trainer(CONFIG, samples)
    for number in range(round_count):
        result = trainer.train_round(model.encoders, model.private, None)
        shared = SharedRound(number, result, model.encoders, TrainingPlan(), trainer.buffer, LabelCoupler({}), b"")
        retained.fit_heads(shared, None)
        model, frozen = result.model, retained.result.model
    return model, frozen


def run_deletion(round_count=ROUND_COUNT):
    """Return the remaining samples, the frozen model, and the result of `run_rounds` after one deletion."""
    samples = render_samples(CONFIG, 60)
    model = train_model(CONFIG, samples, 20)
    remaining = replace(samples.select_rows(slice(1, None)), is_replacement=True, withdrawn_count=1)
    retained = create_retained_model(model)
    return remaining, retained, run_rounds(model, retained, remaining, round_count)


def assert_settled(models):
    expected, actual = (np.linalg.norm(item.private["stepped/position"] - item.encoders["position"]) for item in models)
    assert expected / 1.5 < actual < 1.5 * expected


def test_stepped_weights_settle_after_a_deletion():
    assert_settled(run_deletion()[2])


@pytest.mark.parametrize("opens_rollout", [False, True])
def test_stepped_weights_settle_if_a_restart_follows_the_deletion(opens_rollout):
    samples, retained, (model, _) = run_deletion(round_count=1)

    restarted = create_retained_model(model) if opens_rollout else reload_model(retained)

    assert_settled(run_rounds(model, restarted, samples))


def test_restart_after_an_earlier_deletion_keeps_the_stepped_weights():
    samples, retained, (model, before) = run_deletion()

    _, after = run_rounds(model, reload_model(retained), samples)

    np.testing.assert_array_equal(after.private["stepped/position"], before.private["stepped/position"])


@pytest.mark.usefixtures("prior_weights")
def test_members_take_several_rounds_of_steps_after_a_deletion_and_then_none():
    simulation, weights = create_pair(), []
    run_round(simulation, FULL_ROUND)
    delete_samples(simulation.hosts[0], 1)

    for offset in (1, 10, 12):
        run_round(simulation, FULL_ROUND + offset)
        weights.append(get_members(simulation)[0].private["stepped/radar"].tobytes())

    assert [item == weights[-1] for item in weights] == [False, True, True]


def test_stepped_weights_stay_settled_with_a_deletion_in_every_round():
    samples, retained, (model, settled) = run_deletion()

    for count in range(2, 6):
        samples = replace(samples.select_rows(slice(1, None)), is_replacement=True, withdrawn_count=count)
        retained = reload_model(retained)  # Each call has a new buffer.
        model, frozen = run_rounds(model, retained, samples, round_count=1)

    assert_settled((settled, frozen))


def run_stream(batches, is_late=False):
    """Yield, for each batch, whether the frozen heads were refitted, their result and the buffer's rows."""
    samples = render_samples(CONFIG, 1000).select_rows(np.random.default_rng(0).permutation(1000))
    model = train_model(CONFIG, samples, 2)
    trainer, frozen, heads = create_trainer(CONFIG, samples), create_retained_model(model), None
    for number, batch in enumerate(batches):
        trainer.add_samples(batch)
        result = trainer.train_round(model.encoders, model.private, None, TrainingPlan(is_frozen=True))
        shared = SharedRound(number, result, model.encoders, TrainingPlan(), trainer.buffer, LabelCoupler({}), b"")
        frozen.fit_heads(shared._replace(is_late=lambda: is_late), result.site)
        previous_heads, heads = heads, frozen.result.model.private["beam"]
        yield heads is not previous_heads, frozen.result, trainer.buffer.get_rows()


def test_model_between_refits_keeps_no_replaced_readings_or_sketches(monkeypatch):
    monkeypatch.setattr(buffer, "MAX_BUFFERED_ROWS", 950)
    stream = run_stream(render_samples(CONFIG, 2, seed=seed) for seed in range(1, 4))
    rows = next(stream)[2]
    arrays = [*rows.samples.inputs.values(), *rows.sketches]
    references = [weakref.ref(array if array.base is None else array.base) for array in arrays]
    del rows, arrays

    assert not next(stream)[0]
    gc.collect()

    assert [reference() for reference in references] == [None] * len(references)


@pytest.mark.parametrize(("row_count", "expected_rounds"), [(2, [0, 2, 6]), (120, list(range(7)))])
def test_few_arrivals_cause_one_refit_in_four_rounds(row_count, expected_rounds):
    stream = run_stream(render_samples(CONFIG, row_count, seed=seed) for seed in range(1, 8))

    assert [number for number, (is_refitted, *_) in enumerate(stream) if is_refitted] == expected_rounds


def test_last_arrivals_are_fitted_in_the_next_interval():
    samples = render_samples(CONFIG, 4, seed=1)
    stream = run_stream(samples.select_rows(slice(start, start + 2)) for start in range(0, 14, 2))

    assert [number for number, (is_refitted, *_) in enumerate(stream) if is_refitted] == [0, 2]


def test_late_jobs_postpone_a_refit_until_a_sixteenth_of_the_rows_is_new():
    stream = run_stream((render_samples(CONFIG, 15, seed=seed) for seed in range(1, 8)), is_late=True)

    assert [number for number, (is_refitted, *_) in enumerate(stream) if is_refitted] == [0, 5]


def test_replacement_of_the_samples_causes_a_refit_at_once():
    replacement = replace(render_samples(CONFIG, 30), is_replacement=True)

    assert [item[0] for item in run_stream([render_samples(CONFIG, 2, seed=1), replacement])] == [True, True]


def test_scored_rows_keep_their_labels_across_evictions_without_a_refit(monkeypatch):
    monkeypatch.setattr(buffer, "MAX_BUFFERED_ROWS", 950)
    # Only the eviction of a later row changes a row's number.
    monkeypatch.setattr(
        retention,
        "select_rows",
        lambda ranks, _runs, _sequences, limit, *_: np.sort(np.roll(np.arange(len(ranks)), 50)[:limit]),
    )
    fitted_keys = set()
    for is_refitted, result, rows in run_stream(render_samples(CONFIG, 14, seed=seed) for seed in range(1, 8)):
        scored, first_row = result.scored_rows["beam"], rows.added_row_count - len(rows.keys)
        keys = set(rows.keys[result.residuals["beam"][""].numbers - first_row])
        fitted_keys = keys if is_refitted else fitted_keys

        np.testing.assert_array_equal(scored.labels, rows.samples.labels["beam"][scored.numbers - first_row])
        assert keys <= fitted_keys


def test_kernels_are_tuned_anew_only_after_many_withdrawals():
    step_counts = []
    for count in (1, 100):
        remaining = replace(render_samples(CONFIG, 300), is_replacement=True, withdrawn_count=count)
        next(stream := run_stream([render_samples(CONFIG, 2, seed=1), remaining]))
        with mock.patch.object(kernel, "_take_step", wraps=kernel._take_step) as take_step:
            assert next(stream)[0]
        step_counts.append(take_step.call_count)

    assert step_counts[1] - step_counts[0] == 3 * (kernel.PARAMETERS.first_step_count - 1)
