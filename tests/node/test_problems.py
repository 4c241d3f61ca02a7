import pytest

from sheafmesh.node.problems import find_own_problems


@pytest.mark.parametrize(("is_behind", "expected_sensors"), [(False, "radar"), (True, "camera+radar")])
def test_encoder_in_a_rollout_is_behind_only_if_it_lacks_entries(is_behind, expected_sensors):
    encoders = {sensor: {"is_in_sync": False, "is_behind": is_behind} for sensor in ("camera", "radar")}
    status = {"is_ready": True, "encoders": encoders, "rollout": {"sensors": ["camera"]}}
    assert dict(find_own_problems(status)) == {"behind": expected_sensors}
