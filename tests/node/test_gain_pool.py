"""Which of the neighbours' gains can end a node's rollout."""

import pytest
from msgspec.structs import replace

from sheafmesh.node.gains import Gain
from sheafmesh.node.reports import Report
from sheafmesh.node.rollout import GainPool
from sheafmesh.node.selection import Comparison, MeshState, RetainedObservation, list_passed_gains
from tests.support import CONFIG

OLD_DIGESTS, NEW_DIGESTS = {"radar": "aa" * 8, "position": "bb" * 8}, {"radar": "cc" * 8, "position": "dd" * 8}
RADAR_CONFIG, OLD_RADAR = replace(CONFIG, sensors=("radar",)), {"radar": OLD_DIGESTS["radar"]}


def create_report(config, retained_digests, points=20):
    pool = GainPool(config, NEW_DIGESTS, None)
    pool.add_own_gains(retained_digests, (Comparison(points, 5, 500), Comparison()), [], is_reported=True)
    return Report(0, {}, pool.pool_gains([]))


def remove_margins(gain):
    return Gain(gain.points, gain.row_count, gain.error_gain)


def pool_held_out_gain(report):
    pool = GainPool(RADAR_CONFIG, NEW_DIGESTS, None)
    return remove_margins(pool.add_own_gains(OLD_RADAR, (Comparison(), Comparison()), [report], is_reported=True)[0])


def test_equal_comparison_is_pooled_across_a_relay():
    relay = GainPool(replace(CONFIG, sensors=("position",)), NEW_DIGESTS, None)
    relayed = Report(0, {}, relay.pool_gains([create_report(RADAR_CONFIG, OLD_RADAR)]))

    assert pool_held_out_gain(relayed) == Gain(20, 320)


@pytest.mark.parametrize(
    ("config", "retained_digests"),
    [
        (CONFIG, {"position": NEW_DIGESTS["position"]}),
        (CONFIG, OLD_DIGESTS),
        (CONFIG, NEW_DIGESTS | OLD_RADAR),
        (RADAR_CONFIG, {"radar": "ee" * 8}),
        (replace(RADAR_CONFIG, tasks=("blockage",)), OLD_RADAR),
    ],
    ids=["added_sensor", "second_new_encoder", "second_sensor", "other_old_encoder", "other_tasks"],
)
def test_other_comparison_is_not_pooled(config, retained_digests):
    assert pool_held_out_gain(create_report(config, retained_digests)) == Gain()


@pytest.mark.parametrize(("points", "expected_points"), [(-20, -20), (-3, 0), (20, 0)])
def test_only_a_significant_loss_reaches_nodes_with_other_sensors(points, expected_points):
    pool = GainPool(RADAR_CONFIG, NEW_DIGESTS, None)

    assert pool.pool_losses([create_report(CONFIG, OLD_DIGESTS, points)])["radar"] == Gain(expected_points, 400)


def test_report_has_a_bounded_number_of_gains():
    report = Report(0, {}, {key: Gain(1, 100 + key) for key in range(100)})

    assert len(GainPool(CONFIG, NEW_DIGESTS, None).pool_gains([report])) == 8


def pool_gain_of_two_sensors(retained_digests, own_gain, reports):
    pool = GainPool(CONFIG, NEW_DIGESTS, None)
    return remove_margins(pool.add_own_gains(retained_digests, (own_gain, Comparison()), reports, is_reported=True)[0])


@pytest.mark.parametrize(("position_points", "expected"), [(5, Gain(5, 400)), (-5, Gain(-5, 400)), (None, Gain())])
def test_node_without_rows_follows_the_worst_of_its_encoders_on_nodes_with_one_sensor(position_points, expected):
    reports = [create_report(RADAR_CONFIG, OLD_RADAR)]
    if position_points:
        config = replace(CONFIG, sensors=("position",))
        reports.append(create_report(config, {"position": OLD_DIGESTS["position"]}, position_points))

    assert pool_gain_of_two_sensors(OLD_DIGESTS, Comparison(), reports) == expected


def test_node_with_enough_rows_ignores_nodes_with_one_sensor():
    reports = [create_report(RADAR_CONFIG, OLD_RADAR)]

    assert pool_gain_of_two_sensors(NEW_DIGESTS | OLD_RADAR, Comparison(-3, 5, 100), reports) == Gain(-3, 100)


@pytest.mark.parametrize(
    ("own_gain", "expected_row_count"), [(Comparison(3, 30, 10), 410), (Comparison(-3, 30, 10), 10), (Comparison(), 0)]
)
def test_addition_to_other_sensors_only_confirms_a_gain(own_gain, expected_row_count):
    digests, config = NEW_DIGESTS | {"camera": "ff" * 8}, replace(CONFIG, sensors=("camera", "radar"))
    other = GainPool(config, digests, None)
    other.add_own_gains({"camera": digests["camera"]}, (Comparison(20, 5, 500), Comparison()), [], is_reported=True)

    gain = pool_gain_of_two_sensors({"position": digests["position"]}, own_gain, [Report(0, {}, other.pool_gains([]))])

    assert gain.row_count == expected_row_count


def test_rollout_does_not_end_on_41_rows_that_cannot_exclude_a_loss():
    pool, relay = (GainPool(RADAR_CONFIG, NEW_DIGESTS, None) for _ in range(2))
    gains, reports = (Comparison(3.9, 10, 41), Comparison()), []
    for _ in range(10):
        pooled_gains = pool.add_own_gains(OLD_RADAR, gains, reports, is_reported=True)
        reports = [Report(0, {}, relay.pool_gains([Report(0, {}, pool.pool_gains(reports))]))]

    assert not any(list_passed_gains(RetainedObservation(gains, True), MeshState(False, True, False, pooled_gains)))
