"""The earlier definition that a node writes must load at its next start."""

from msgspec.structs import replace

from sheafmesh.config import TaskDefinition
from sheafmesh.config.loading import list_earlier_fleet_paths, load_fleet_definition
from sheafmesh.node.checkpoint import encode_configuration
from sheafmesh.node.definition import compute_encoder_digests
from sheafmesh.runtime.daemon.replaced_definition import keep_replaced_definition
from tests.node.lone_node import change_fleet
from tests.runtime.support import build_config


def test_sensor_that_has_become_a_task_is_left_out(tmp_path):
    config = build_config(tmp_path, identity_file=str(tmp_path / "identity.key"))
    records = encode_configuration(config, compute_encoder_digests(config.fleet))
    tasks = config.fleet.tasks | {"position": TaskDefinition(factory="regression")}
    changed = change_fleet(config, encoders={"radar": config.fleet.encoders["radar"]}, tasks=tasks, seed=1)

    keep_replaced_definition(replace(changed, sensors=("radar",)), records)

    (path,) = list_earlier_fleet_paths(tmp_path)
    assert list(load_fleet_definition(path).encoders) == ["radar"]
