"""A beam task's stored labels never train as those of other horizons."""

import pytest


@pytest.mark.parametrize("command", ["enroll fleet inventory.csv", "publish fleet --via a/node.toml"])
def test_horizons_can_be_added_but_not_changed(offline_fleet, command):
    def run_with_arguments(expected_status=0, **arguments):
        offline_fleet.edit_fleet(tasks={"beam": {"arguments": arguments}})
        return offline_fleet.run_command(command, expected_status)

    offline_fleet.install_nodes()
    run_with_arguments(horizons_seconds=[0.1, 0.5])
    run_with_arguments(horizons_seconds=[0.1, 0.5], predicts_powers=True)
    assert "stored labels are for [0.1, 0.5]" in run_with_arguments(2, horizons_seconds=[0.2, 1])
