import numpy as np
import pytest

from sheafmesh.sync.outer import Replica
from sheafmesh.sync.snapshot import decode_snapshot, encode_snapshot
from tests.sync.test_outer import LAYOUT, VECTOR, draw_weights


def test_a_snapshot_keeps_the_served_weights():
    replica = Replica(draw_weights(0), draw_weights(1), served_weights=draw_weights(2))
    restored = decode_snapshot(encode_snapshot(replica, LAYOUT), LAYOUT)
    assert np.linalg.norm(restored.served_weights - draw_weights(2)) < 0.045 * np.linalg.norm(draw_weights(2))


def test_a_snapshot_is_small_and_close():
    weights = draw_weights(0)
    data = encode_snapshot(Replica.create(weights), LAYOUT)
    errors = decode_snapshot(data, LAYOUT).weights - weights
    assert 8 * len(data) / len(weights) < 5.5
    assert np.linalg.norm(errors) < 0.045 * np.linalg.norm(weights)
    assert np.linalg.norm(errors[VECTOR]) < 0.01 * np.linalg.norm(weights[VECTOR])
    with pytest.raises(ValueError, match="truncated"):
        decode_snapshot(data[:-1], LAYOUT)


def test_a_snapshot_spends_fewer_bits_per_element_on_a_large_matrix():
    layout = ((100, 300), (50, 60))
    weights = np.random.default_rng(0).normal(0, 0.1, 33_000).astype(np.float32)
    data = encode_snapshot(Replica.create(weights), layout)
    errors = decode_snapshot(data, layout).weights - weights
    assert 8 * len(data) / len(weights) < 3.4
    assert errors[:30_000].std() < 0.017
    assert errors[30_000:].std() < 0.0045


def repeat_snapshots(replica, movement, count):
    """Return the replica after `count` snapshots, with `movement` added to the served weights before each."""
    data = b""
    for _ in range(count):
        data = encode_snapshot(Replica.create(replica.served_weights + movement, replica.anchor), LAYOUT, data)
        replica = decode_snapshot(data, LAYOUT)
    return replica


@pytest.mark.parametrize("anchor", [None, draw_weights(0)], ids=["free", "anchored"])
def test_snapshots_of_unchanged_weights_add_no_error(anchor):
    replica = Replica.create(draw_weights(0) + draw_weights(1) / 10, anchor)
    first, last = (repeat_snapshots(replica, np.float32(0), count).served_weights for count in (1, 200))
    assert np.linalg.norm(last - first) < 0.3 * np.linalg.norm(first - replica.served_weights)


def test_movement_far_below_the_grid_step_survives_repeated_snapshots():
    weights, movement = draw_weights(0), draw_weights(1) / 2000
    total_movement = repeat_snapshots(Replica.create(weights), movement, 200).served_weights - weights
    assert total_movement @ movement / (movement @ movement) == pytest.approx(200, rel=0.1)
    # Independent rounding errors would add up to 0.6 times the weights' norm.
    assert np.linalg.norm(total_movement - 200 * movement) < 0.15 * np.linalg.norm(weights)


def test_the_anchor_stays_exact_while_the_served_weights_move():
    replica = Replica.create(draw_weights(0), anchor=draw_weights(0))
    first, last = (repeat_snapshots(replica, draw_weights(1) / 20, count) for count in (1, 20))
    assert np.array_equal(first.anchor, last.anchor)
    assert np.linalg.norm(last.served_weights - last.anchor) > 0.5 * np.linalg.norm(draw_weights(1))


def test_weights_of_zero_as_in_a_pretrained_encoder_are_exact():
    assert not repeat_snapshots(Replica.create(0 * draw_weights(0)), np.float32(0), 2).served_weights.any()


@pytest.mark.parametrize("movement", [0.02, 1.0])
def test_fine_snapshot_halves_the_error_also_after_a_coarse_one(movement):
    previous_data = encode_snapshot(Replica.create(draw_weights(0)), LAYOUT)
    weights = decode_snapshot(previous_data, LAYOUT).served_weights + np.float32(movement) * draw_weights(1)
    snapshots = (encode_snapshot(Replica.create(weights), LAYOUT, previous_data, is_fine) for is_fine in (False, True))
    coarse_error, fine_error = (np.linalg.norm(decode_snapshot(data, LAYOUT).weights - weights) for data in snapshots)
    assert fine_error < 0.7 * coarse_error


def test_fine_snapshot_keeps_weights_that_have_not_moved():
    previous_data = encode_snapshot(Replica.create(draw_weights(0)), LAYOUT)
    replica = decode_snapshot(previous_data, LAYOUT)
    restored = decode_snapshot(encode_snapshot(replica, LAYOUT, previous_data, is_fine=True), LAYOUT)
    np.testing.assert_array_equal(restored.weights, replica.weights)
