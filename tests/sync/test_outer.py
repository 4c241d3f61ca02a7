import os
import subprocess
import sys
from fractions import Fraction
from unittest import mock

import numpy as np
import pytest

from sheafmesh.model.state import EncoderUpdate, split_matrices
from sheafmesh.sync import outer
from sheafmesh.sync.lowrank import MAX_DELTA_RMS, FactorCodec
from sheafmesh.sync.outer import (
    MAX_CONTRIBUTION_WEIGHT,
    Replica,
    apply_entry,
    build_entry_factor,
    expand_exactly,
    weigh_update,
)
from sheafmesh.sync.plan import compute_step_plan
from sheafmesh.sync.progress import UNITS, Progress
from sheafmesh.sync.snapshot import decode_snapshot, encode_snapshot

LAYOUT = ((40, 129), (1, 40), (40, 41), (3, 4))
CODEC = FactorCodec(LAYOUT)
TARGET_BYTES = 700
VECTOR = slice(40 * 129, 40 * 129 + 40)

REPLAY_SCRIPT = f"""
import sys
import numpy as np
from sheafmesh.sync.lowrank import FactorCodec
from sheafmesh.sync.outer import Replica, apply_entry
from sheafmesh.sync.progress import Progress
from sheafmesh.sync.snapshot import decode_snapshot, encode_snapshot
codec, factor, progress = FactorCodec({LAYOUT}), b"", Progress()
weights, *factors = map(bytes.fromhex, sys.stdin.read().split())
replica = Replica.create(np.frombuffer(weights, np.float32))
for index, next_factor in enumerate(factors):
    progress = progress.record_step(400, 400 if index < 40 else 200, 400).record_labels(1000)
    replica = apply_entry(replica, codec, next_factor, codec.derive_basis(factor, index, {TARGET_BYTES}), progress)
    factor = next_factor
snapshot = decode_snapshot(encode_snapshot(replica, codec.layout), codec.layout)
print(replica.digest, Replica.create(replica.served_weights).digest, snapshot.digest)
"""


def draw_weights(seed):
    return np.random.default_rng(seed).normal(0, 0.1, CODEC.parameter_count).astype(np.float32)


def create_progress(mean_weight, step_count=1):
    return Progress(step_count=step_count, scaled_mean_weight=UNITS * mean_weight)


def train_log(steps):
    """Return the replicas and factors of a log. Each step is the optimum of its contributions and their label count."""
    replicas, factors, basis = [Replica.create(draw_weights(0))], [], CODEC.derive_basis(b"", 0, TARGET_BYTES)
    progress = Progress()
    for index, (optimum, label_count) in enumerate(steps, 1):
        progress = progress.record_step(400, 400 * label_count // 1000, 400).record_labels(label_count)
        factor_sum = 400 * CODEC.project(0.3 * (optimum - replicas[-1].weights), basis)
        factors.append(build_entry_factor(CODEC, factor_sum, 400, basis, compute_step_plan(progress)))
        replicas.append(apply_entry(replicas[-1], CODEC, factors[-1], basis, progress))
        basis = CODEC.derive_basis(factors[-1], index, TARGET_BYTES)
    return replicas, factors


def test_entries_give_the_same_bits_in_place_and_in_small_blocks(monkeypatch):
    _, factors = train_log([(draw_weights(1), 1000)] * 6)

    def replay_factors(is_in_place):
        replica = Replica.create(draw_weights(0))
        for index, factor in enumerate(factors):
            basis = CODEC.derive_basis(factors[index - 1] if index else b"", index, TARGET_BYTES)
            progress = create_progress(400, index + 1)
            with mock.patch.object(Progress, "training_fraction", 0.5 if 2 <= index <= 4 else 1.0):
                replica = apply_entry(replica, CODEC, factor, basis, progress, is_in_place and index > 0)
        return [array.tobytes() for array in (replica.weights, replica.momentum, replica.served_weights)]

    expected = replay_factors(is_in_place=False)
    monkeypatch.setattr("sheafmesh.sync.outer._BLOCK_SIZE", 100)
    monkeypatch.setattr("sheafmesh.sync.outer.list_blocks", outer.list_blocks.__wrapped__)

    assert replay_factors(is_in_place=True) == expected


def minimize_distance(optimum, entry_count):
    return train_log([(optimum, 1000)] * entry_count)


def take_step(delta, weight, progress=None, weights=None):
    basis, progress = CODEC.derive_basis(b"", 0, TARGET_BYTES), progress or create_progress(weight)
    factor = build_entry_factor(
        CODEC, weight * CODEC.project(delta, basis), weight, basis, compute_step_plan(progress, weight=weight)
    )
    replica = Replica.create(0 * delta if weights is None else weights)
    return apply_entry(replica, CODEC, factor, basis, progress).weights


@pytest.mark.parametrize("scale", [1e-3, 1, 1e12])
@pytest.mark.parametrize("label_count", [0, 9, 10**9])
def test_a_contribution_is_bounded_by_its_weight(scale, label_count):
    delta, weight = weigh_update(EncoderUpdate(scale * draw_weights(0), label_count))
    assert 1 <= weight <= MAX_CONTRIBUTION_WEIGHT
    assert np.sqrt(np.mean(delta**2)) <= 1.001 * weight * MAX_DELTA_RMS


def test_weight_follows_the_root_of_the_label_count_and_the_reliability():
    delta = draw_weights(0) / 100
    weighted, weight = weigh_update(EncoderUpdate(delta, 400, reliability=0.25))
    assert weight == 5
    assert weighted == pytest.approx(5 * delta)


def test_a_non_finite_delta_contributes_nothing():
    delta = draw_weights(0)
    delta[7] = np.nan
    assert not weigh_update(EncoderUpdate(delta, 50))[0].any()


def test_the_log_converges_on_a_quadratic_and_serves_a_smoother_copy():
    optimum = draw_weights(1)
    replicas, _ = minimize_distance(optimum, 150)
    assert np.linalg.norm(replicas[-1].served_weights - optimum) < 0.3 * np.linalg.norm(replicas[0].weights - optimum)
    assert replicas[-1].served_weights[VECTOR] == pytest.approx(optimum[VECTOR], abs=1e-3)
    step, served_step = (
        np.linalg.norm(getattr(replicas[-1], name) - getattr(replicas[-2], name))
        for name in ("weights", "served_weights")
    )
    assert served_step < 0.5 * step


def test_an_entry_with_a_twentieth_of_the_usual_weight_steps_a_twentieth_as_far():
    usual, small = (take_step(draw_weights(1), weight, create_progress(400, 50)) for weight in (400, 20))
    assert np.linalg.norm(small) / np.linalg.norm(usual) == pytest.approx(0.05, rel=0.1)


def test_a_matrix_step_does_not_depend_on_the_size_of_the_contributions():
    small, large = (split_matrices(take_step(s * draw_weights(1), 50), LAYOUT)[0] for s in (1e-4, 1))
    assert np.linalg.norm(small) == pytest.approx(np.linalg.norm(large), rel=0.05)


def test_a_step_grows_with_the_fleet_up_to_a_limit():
    small, large, largest = (np.linalg.norm(take_step(draw_weights(1), weight)[:5160]) for weight in (40, 3200, 10**5))
    assert large / small == pytest.approx(80**0.12, rel=0.05)
    assert largest == pytest.approx(large, rel=0.05)


def test_a_larger_matrix_of_the_same_rank_takes_a_larger_step():
    codec = FactorCodec(((60, 60), (10, 110)))
    basis = codec.derive_basis(b"", 0, 400)
    delta = np.random.default_rng(0).normal(0, 0.01, codec.parameter_count).astype(np.float32)
    factor = codec.decode_factor(
        build_entry_factor(codec, codec.project(delta, basis), 1, basis, compute_step_plan(create_progress(1))), basis
    )
    large, small = (np.linalg.norm(part[1]) for part in codec.split_factor(factor, basis.shape))
    assert basis.shape.ranks[0] == basis.shape.ranks[1]
    assert large / small == pytest.approx((3600 / 1100) ** 0.33, rel=0.1)


def test_weight_decay_spares_vectors_and_is_stronger_in_a_small_fleet():
    weights = draw_weights(0)
    small, large = (take_step(0 * weights, weight, weights=weights) / weights for weight in (20, 4000))
    assert 0.8 < small[0] < large[0] < 1
    assert (small[VECTOR] == 1).all()


def test_applying_an_entry_leaves_its_input_unchanged_and_an_empty_entry_changes_nothing():
    (first, second), _ = minimize_distance(draw_weights(1), 1)
    assert np.array_equal(first.served_weights, draw_weights(0))
    assert not first.momentum.any()
    assert first.digest != second.digest
    assert apply_entry(second, CODEC, b"", CODEC.derive_basis(b"", 1, TARGET_BYTES), create_progress(400)) is second


@pytest.mark.parametrize(("position", "norm"), [(0, 9), (-1, 9), ("vector", 1.1 * CODEC.max_sum_norm)])
def test_an_entry_with_a_step_just_above_the_limit_is_refused(position, norm):
    basis = CODEC.derive_basis(b"", 0, TARGET_BYTES)
    factor = np.zeros(basis.shape.value_count, np.float32)
    factor[basis.shape.ranks[0] * sum(LAYOUT[0]) if position == "vector" else position] = norm
    with pytest.raises(ValueError, match="has norm"):
        apply_entry(
            Replica.create(draw_weights(0)), CODEC, CODEC.encode_step(factor, basis, 0), basis, create_progress(1)
        )


def test_the_step_of_the_largest_fleet_at_a_high_rank_is_accepted():
    codec = FactorCodec(((250, 250), (2, 498)))
    basis = codec.derive_basis(b"", 0, 10**5)
    delta = np.random.default_rng(0).normal(0, MAX_DELTA_RMS, codec.parameter_count).astype(np.float32)
    factor = build_entry_factor(
        codec, 10**5 * codec.project(delta, basis), 10**5, basis, compute_step_plan(create_progress(10**5))
    )
    assert (
        np.linalg.norm(apply_entry(Replica.create(0 * delta), codec, factor, basis, create_progress(10**5)).weights) > 5
    )


def test_the_expansion_of_a_factor_has_no_rounding_before_its_last_step():
    basis = CODEC.derive_basis(b"", 0, TARGET_BYTES)
    left_factor, right_factor = CODEC.split_factor(CODEC.project(draw_weights(0), basis), basis.shape)[0]
    left_factor, right_factor = (np.rint(side * 2**20) / 2**20 for side in (left_factor, right_factor))
    subspace = basis.subspaces[0]
    left, right = np.concatenate([left_factor, subspace.left]), np.concatenate([subspace.right, right_factor])
    expected = [
        sum(Fraction(float(a)) * Fraction(float(b)) for a, b in zip(left[:, 0], c, strict=True)) for c in right.T
    ]
    assert np.array_equal(expand_exactly(left_factor, right_factor, subspace)[0], np.float32([*map(float, expected)]))


def test_a_replay_with_other_cpu_kernels_is_bit_identical():
    replicas, factors = train_log([(draw_weights(1), 1000)] * 40 + [(draw_weights(2), 500)] * 20)
    assert replicas[-1].anchor is not None
    dispatched_features = " ".join(np._core._multiarray_umath.__cpu_dispatch__)
    output = subprocess.run(
        [sys.executable, "-c", REPLAY_SCRIPT],
        input=" ".join(data.hex() for data in (replicas[0].weights.tobytes(), *factors)),
        env=os.environ | {"OPENBLAS_CORETYPE": "Nehalem", "NPY_DISABLE_CPU_FEATURES": dispatched_features},
        capture_output=True,
        text=True,
        check=True,
    ).stdout
    snapshot = decode_snapshot(encode_snapshot(replicas[-1], LAYOUT), LAYOUT)
    expected = [replicas[-1].digest, Replica.create(replicas[-1].served_weights).digest, snapshot.digest]
    assert [*map(int, output.split())] == expected


def test_a_branch_with_few_of_the_labels_stays_near_its_anchor_and_moves_further_with_more():
    first_optimum, second_optimum = draw_weights(1), draw_weights(2)
    movements = []
    for label_count in (50, 700, 1000):
        replicas, _ = train_log([(first_optimum, 1000)] * 100 + [(second_optimum, label_count)] * 600)
        movement = np.linalg.norm(replicas[-1].served_weights - replicas[100].served_weights)
        movements.append(movement / np.linalg.norm(second_optimum - replicas[100].served_weights))
    assert movements[0] < 0.15 < movements[1] < movements[2]
    assert movements[2] > 0.8


def test_the_anchor_is_released_when_the_labels_return():
    optimum = draw_weights(1)
    replicas, _ = train_log([(optimum, 1000)] * 40 + [(optimum, 100)] * 10 + [(optimum, 1000)])
    assert [replicas[index].anchor is None for index in (40, 50, 51)] == [True, False, True]


def test_one_wrong_running_statistic_pulls_no_harder_than_a_moderate_one():
    deltas = np.zeros((2, CODEC.parameter_count), np.float32)
    deltas[:, VECTOR] = [[0.5], [1000]]
    moderate, wrong = (weigh_update(EncoderUpdate(delta, 100))[0] for delta in deltas)
    assert np.array_equal(moderate, wrong)


@pytest.mark.parametrize(("stored_weight", "expected_decay"), [(8, 0.125), (32, 0.2), (4000, 0.2)])
def test_weight_decay_has_a_limit_that_rises_with_the_stored_labels(stored_weight, expected_decay):
    progress = Progress(step_count=1, scaled_mean_weight=UNITS, last_stored_weight=stored_weight)
    codec, plan = FactorCodec(((20, 20),)), compute_step_plan(progress)._replace(weight_decay=0.4)
    basis = codec.derive_basis(b"", 1, 400)
    factor = build_entry_factor(codec, np.zeros(basis.shape.value_count, np.float32), 1, basis, plan)

    replica = apply_entry(Replica.create(np.ones(400, np.float32)), codec, factor, basis, progress)

    assert 1 - replica.weights.mean() == pytest.approx(expected_decay, abs=0.004)  # An entry rounds the decay up.
