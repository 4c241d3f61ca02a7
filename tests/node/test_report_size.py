"""A readiness report fits in a datagram, however many sensors the fleet has."""

import pytest

from sheafmesh.mesh.wire import MAX_PAYLOAD_BYTES
from sheafmesh.mixture.pool import MAX_REPORTED_GAIN_COUNT, create_direction
from sheafmesh.mixture.stacking import Gain
from sheafmesh.node.reports import Claim, ReportTable, Subject


@pytest.mark.parametrize("sensor_count", [20, 48, 90])
def test_large_report_fits_and_carries_each_attestation_in_some_round(sensor_count):
    log_ids = {f"sensor{index}": 2**31 + index for index in range(sensor_count)}
    sender, receiver = (ReportTable(log_ids, recent_rounds=100) for _ in range(2))
    values = {Subject(sensor, claim): 2**31 for sensor in log_ids for claim in Claim}
    gains = {2**31 + key: Gain(100, direction=create_direction("a")) for key in range(MAX_REPORTED_GAIN_COUNT)}

    for time in range(60):
        payload = sender.encode_report(1, values, gains, time, joining=(True, (2**31,)))
        assert len(payload) <= MAX_PAYLOAD_BYTES
        receiver.receive_report("a", payload, time)
        assert 2**31 in receiver.list_gains(time)[0]

    assert set(receiver.list_live_subjects(60)) == set(values)
