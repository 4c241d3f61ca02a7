"""A pooled gain has the margin of its distinct rows, and a rollout ends only if that excludes a loss."""

import math

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.node.gains import Gain, create_direction, decode_gain, encode_gain
from sheafmesh.node.reports import Report
from sheafmesh.node.rollout import GainPool
from sheafmesh.node.selection import (
    Comparison,
    MeshState,
    Observation,
    RetainedObservation,
    Selection,
    select_candidate,
)
from tests.node.test_gain_pool import NEW_DIGESTS, OLD_RADAR, RADAR_CONFIG, create_report
from tests.support import CONFIG

OWN_GAINS = (Comparison(1, 10, 41, 0, 40), Comparison())


def pool_in_clique(node_ids):
    """Return the first node's pooled gain. The reports pass through their encoding."""
    pools = {node_id: GainPool(replace(RADAR_CONFIG, id=node_id), NEW_DIGESTS, None) for node_id in node_ids}
    reports, gains = {}, {}
    for _ in range(20):
        for node_id, pool in pools.items():
            received = [report for sender_id, report in reports.items() if sender_id != node_id]
            gains[node_id] = pool.add_own_gains(OLD_RADAR, OWN_GAINS, received, is_reported=True)[0]
            sent = {key: decode_gain(encode_gain(gain)) for key, gain in pool.pool_gains(received).items()}
            reports[node_id] = Report(0, {}, sent)
    return gains[node_ids[0]]


def has_passed(gain, evidence=1000, own_gains=OWN_GAINS):
    rollout = Selection(is_rollout_open=True, evidence={"radar": 1000})
    observation = Observation({"radar": evidence}, retained=RetainedObservation(own_gains, True))
    return select_candidate(rollout, observation, MeshState(False, True, False, (gain, Gain()))).passed_round_count == 1


@pytest.mark.parametrize("node_count", [1, 2, 8])
def test_margin_falls_with_the_root_of_the_node_count(node_count):
    margins = [pool_in_clique([f"{fleet}-{index}" for index in range(node_count)]).margin for fleet in range(8)]

    assert np.sqrt(np.mean(np.square(margins))) == pytest.approx(10 / math.sqrt(node_count), rel=0.2)


@pytest.mark.parametrize(
    ("margin", "error_margin", "evidence", "expected"),
    [(10, 40, 1000, False), (3, 40, 500, True), (10, 10, 1000, True), (10, 10, 500, False)],
)
def test_squared_error_excludes_a_loss_only_for_a_trained_log(margin, error_margin, evidence, expected):
    assert has_passed(Gain(1, 200, 0, margin, error_margin), evidence) == expected


def test_inconclusive_pool_is_supplemented_by_nodes_with_one_sensor():
    pool, gains = GainPool(CONFIG, NEW_DIGESTS, None), (OWN_GAINS[0]._replace(row_count=100), Comparison())
    report = create_report(replace(RADAR_CONFIG, id="other"), OLD_RADAR)

    alone, supplemented = (pool.add_own_gains(NEW_DIGESTS | OLD_RADAR, gains, items, True) for items in ([], [report]))

    assert (has_passed(alone[0]), has_passed(supplemented[0])) == (False, True)


def test_gain_that_was_stored_without_margins_still_ends_a_rollout():
    pool = GainPool(RADAR_CONFIG, NEW_DIGESTS, msgspec.msgpack.encode({7: (1.0, 100, 3)}))

    assert has_passed(pool.pool_gains([])[7])


@pytest.mark.parametrize(
    "payload", [b"", b"\xff" * 10, encode_gain(Gain(row_count=-1)), encode_gain(Gain()) + create_direction("a")[1:]]
)
def test_invalid_gain_is_refused(payload):
    with pytest.raises(ValueError, match="a gain has the invalid"):
        decode_gain(payload)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="two held-out rows cannot overrule the neighbours")
def test_small_node_does_not_follow_its_neighbours_to_an_encoder_that_is_worse_on_its_rows():
    pool, gains = GainPool(RADAR_CONFIG, NEW_DIGESTS, None), (Comparison(-50, 170, 2, -30, 150), Comparison())
    report = create_report(replace(RADAR_CONFIG, id="other"), OLD_RADAR, points=4)

    assert not has_passed(pool.add_own_gains(OLD_RADAR, gains, [report], True)[0], own_gains=gains)
