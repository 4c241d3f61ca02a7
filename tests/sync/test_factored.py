"""A factored replica follows the dense one, and its snapshot has only the leading directions of each matrix."""

import msgspec
import numpy as np
import pytest

from sheafmesh.model.state import count_parameters, split_matrices
from sheafmesh.sync import outer
from sheafmesh.sync.factored import FactoredReplica
from sheafmesh.sync.fixed_point import Term, find_row_basis, multiply_exactly, sum_terms
from sheafmesh.sync.log.retraining import erase_weights
from sheafmesh.sync.lowrank import FactorCodec
from sheafmesh.sync.plan import compute_step_plan
from sheafmesh.sync.progress import Progress
from sheafmesh.sync.snapshot import decode_snapshot, encode_snapshot, estimate_factored_bytes

LAYOUT, RANK = ((160, 400), (1, 160), (300, 160), (12, 301)), 24
CODEC = FactorCodec(LAYOUT)


def create_initial_weights():
    weights = np.zeros(count_parameters(LAYOUT), np.float32)
    split_matrices(weights, LAYOUT)[-1][:] = np.random.default_rng(0).normal(0, 0.01, LAYOUT[-1])
    return weights


def apply_entries(training_fractions, entry_bytes=600):
    """Return the dense and the factored replica after one entry for each of `training_fractions`."""
    rng, initial_weights, factor = np.random.default_rng(1), create_initial_weights(), b""
    dense, factored = outer.Replica.create(initial_weights), FactoredReplica.create(initial_weights, LAYOUT, RANK)
    for index, fraction in enumerate(training_fractions):
        basis, progress = CODEC.derive_basis(factor, index, entry_bytes), AnchoredProgress(index + 1, fraction)
        delta = rng.normal(0, 0.01, len(initial_weights)).astype(np.float32)
        factor = outer.build_entry_factor(CODEC, CODEC.project(delta, basis), 1, basis, compute_step_plan(progress))
        dense = outer.apply_entry(dense, CODEC, factor, basis, progress)
        factored = factored.apply_entry(CODEC, factor, basis, progress)
    return dense, factored


class AnchoredProgress:
    def __init__(self, step_count, training_fraction):
        self._progress, self.training_fraction = Progress(step_count=step_count), training_fraction

    def __getattr__(self, name):
        return getattr(self._progress, name)


def assert_close(actual, expected, tolerance):
    for name in ("weights", "served_weights"):
        for pair in zip(*(split_matrices(getattr(item, name), LAYOUT) for item in (actual, expected)), strict=True):
            assert np.linalg.norm(pair[0] - pair[1]) <= tolerance * np.linalg.norm(pair[1])


@pytest.mark.parametrize("entry_bytes", [600, 200_000], ids=["low_rank", "whole_matrices"])
@pytest.mark.parametrize("fractions", [[1] * 6, [1, 1, 1, 0.5, 0.5, 0.2]], ids=["training", "anchored"])
def test_factored_replica_has_the_weights_of_the_dense_one(fractions, entry_bytes):
    dense, factored = apply_entries(fractions, entry_bytes)
    assert_close(factored, dense, 1e-3)
    assert_close(factored.restore_anchor(), dense.restore_anchor(), 1e-3)
    progress = Progress(erased_percentage=70, initial_percentage=20)
    erased = (erase_weights(item, create_initial_weights(), LAYOUT, progress) for item in (factored, dense))
    assert_close(*erased, 1e-3)


@pytest.mark.parametrize("fractions", [[1] * 6, [1, 1, 1, 0.5, 0.5]], ids=["training", "anchored"])
def test_snapshot_is_small_and_its_errors_do_not_add_up(fractions):
    dense, factored = apply_entries(fractions)
    data = encode_snapshot(factored, LAYOUT)
    restored = decode_snapshot(data, LAYOUT)
    assert_close(restored, outer.Replica.create(dense.served_weights), 0.2)
    assert len(data) < min(len(encode_snapshot(dense, LAYOUT)) / 3, 1.6 * estimate_factored_bytes(LAYOUT, RANK))
    repeated = decode_snapshot(encode_snapshot(restored, LAYOUT, data), LAYOUT)
    assert_close(repeated, restored, 1e-4)
    assert_close(restored.restore_anchor(), outer.Replica.create(dense.restore_anchor().served_weights), 0.2)


def test_snapshot_of_untrained_matrices_is_zero():
    replica = FactoredReplica.create(create_initial_weights(), LAYOUT, RANK)
    assert not decode_snapshot(encode_snapshot(replica, LAYOUT), LAYOUT).weights[: count_parameters(LAYOUT[:3])].any()


def test_malformed_snapshot_is_an_error():
    data = encode_snapshot(apply_entries([1])[1], LAYOUT)
    rank, dense, base, _ = msgspec.msgpack.decode(data[1:])
    for fields in ((rank + 1, dense, base), (0, dense, base), (rank, dense, base[:1]), (rank, b"", base)):
        with pytest.raises(ValueError):
            decode_snapshot(data[:1] + msgspec.msgpack.encode(fields), LAYOUT)


def test_replica_keeps_no_vector_and_its_digest_covers_the_factors():
    replica = apply_entries([1, 1])[1]
    weights = replica.weights
    assert replica.weights is weights
    del weights
    assert not replica._vectors
    term, rest = replica.steps[1][0], replica.steps[1][1:]
    first = FactoredReplica(LAYOUT, RANK, replica.dense).append_step(replica.steps[0], replica.coefficients)
    assert first.append_step((term, *rest), replica.coefficients).digest == replica.digest
    assert first.append_step((term._replace(left=-term.left), *rest), replica.coefficients).digest != replica.digest


def test_products_do_not_depend_on_the_order_of_summation():
    rng = np.random.default_rng(2)
    left, right = (rng.lognormal(0, 2, (700, size)) * rng.choice([-1, 1], (700, size)) for size in (40, 900))
    left, right, order = left.astype(np.float32), right.astype(np.float32), rng.permutation(700)
    sums = [
        sum_terms([Term.create(left[rows], right[rows])], [0.3], np.empty((40, 900), np.float32))
        for rows in (slice(None), order)
    ]
    assert sums[0].tobytes() == sums[1].tobytes()
    assert multiply_exactly(left.T, right).tobytes() == multiply_exactly(left[order].T, right[order]).tobytes()
    basis = find_row_basis(left.T, 8)
    assert basis.tobytes() == find_row_basis(left[order].T, 8).tobytes()
    np.testing.assert_allclose(basis @ basis.T, np.eye(8), atol=1e-3)
