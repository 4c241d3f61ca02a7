"""Which faults explain a catch-up that outlasts the bound."""

import pytest

from sheafmesh.testbed.checkers import find_violations
from sheafmesh.testbed.simulator.fault_limits import find_limit
from sheafmesh.testbed.simulator.fault_schedule import Fault
from tests.report.support import SyntheticRun

START_ROUND = 20


@pytest.mark.parametrize(
    ("end_time", "names", "expected_limit"),
    [
        (30, "a", "fault_within_bound"),
        (30, "ab", "fault_within_bound"),
        (30, "", "fault_within_bound"),
        (30, "c", None),
        (30, "bc", None),
        (START_ROUND, "b", None),
    ],
)
def test_only_a_fault_on_a_path_to_a_holder_explains_a_refusal(tmp_path, end_time, names, expected_limit):
    """The node `a` catches up from `b`. The node `c` holds another sensor, and is not between them."""
    sensors = {"a": "radar", "b": "radar", "c": "lidar"}
    groups = [{"name": name, "node_count": 1, "sensor_sets": [sensor]} for name, sensor in sensors.items()]
    synthetic = SyntheticRun(tmp_path, round_count=80, group=groups, bridges=[], topologies={"main-area": "line"})
    assert synthetic.deployment.city.edges == [(0, 1), (1, 2)]
    recorder = synthetic.recorder
    recorder.record_process_event("a-0", 19.0, "exit")
    recorder.record_disk("a-0", START_ROUND, None, [], is_disk_kept=False)
    recorder.record_process_event("a-0", START_ROUND, "start")
    for round_number in range(START_ROUND, START_ROUND + synthetic.schedule.catch_up_bound_rounds + 1):
        recorder.record_request("a-0", round_number, 1.0, None, round_number)
    run = synthetic.load_run()

    (finding,) = find_violations(run)["availability"]

    assert find_limit(run, finding, [Fault(15, end_time, frozenset(map("abc".index, names)))], None) == expected_limit
