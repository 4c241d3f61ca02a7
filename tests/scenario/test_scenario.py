import re
from pathlib import Path

import msgspec
import pytest

from sheafmesh.config import InputError
from sheafmesh.testbed.scenario import load_scenario, parse_scenario

SCENARIO_PATHS = sorted((Path(__file__).parents[2] / "scenarios").glob("*.toml"))
GROUP = {"name": "a", "node_count": 3, "areas": ["west"]}
EVENT = {"kind": "pause", "round_range": [1, 2], "targets": ["a"]}


@pytest.mark.parametrize("path", SCENARIO_PATHS, ids=lambda path: path.stem)
def test_shipped_scenario_loads_and_survives_a_manifest(path):
    scenario = load_scenario(path)
    assert parse_scenario(msgspec.json.decode(msgspec.json.encode(scenario))) == scenario


@pytest.mark.parametrize(
    ("keys", "expected_text"),
    [
        ({"rounds": 5}, "rounds"),
        ({"group": []}, "group = []"),
        ({"round_count": 0}, "round_count = 0"),
        ({"round_seconds": float("nan")}, "round_seconds = nan"),
        ({"seed": 2**32}, "seed = 4294967296"),
        ({"parameter_count": 10}, "parameter_count = 10"),
        ({"group": [GROUP | {"node_count": 10**6}]}, "1000000"),
        ({"group": [GROUP | {"sensor_sets": ["camera+sonar"]}]}, "'camera+sonar'"),
        ({"group": [GROUP | {"task_sets": ["beam+beam"]}]}, "'beam+beam'"),
        ({"group": [GROUP | {"sample_count_range": [9, 3]}]}, "sample_count_range = [9, 3]"),
        ({"group": [GROUP | {"packet_loss": 2}]}, "packet_loss = 2"),
        ({"group": [GROUP | {"move_interval_rounds": 5}]}, "move_interval_rounds = 5"),
        ({"group": [GROUP | {"areas": ["west", "east"]}]}, "no fixed node"),
        ({"group": [GROUP | {"name": "west"}]}, "name = 'west'"),
        ({"group": [GROUP, GROUP]}, "name = 'a'"),
        ({"bridges": [["west", "east", 1]]}, "'east'"),
        ({"bridges": [["west", "e", 10]], "group": [GROUP, GROUP | {"name": "b", "areas": ["e"]}]}, "only 9"),
        ({"topologies": {"east": "line"}}, "'east'"),
        ({"event": [EVENT | {"kind": "flood"}]}, "'flood'"),
        ({"event": [EVENT | {"targets": ["b"]}]}, "event[0].targets contains 'b'"),
        ({"event": [EVENT | {"round_range": [5, 101]}]}, "round_range = [5, 101]"),
        ({"event": [EVENT | {"kind": "surge"}]}, "needs a factor"),
        ({"event": [EVENT | {"factor": 2}]}, "factor = 2"),
        ({"event": [EVENT | {"kind": "partition", "fraction": 0.5}]}, "fraction = 0.5"),
        ({"expect": {"deadline_round": 101}}, "deadline_round = 101"),
    ],
)
def test_bad_value_is_named(keys, expected_text):
    with pytest.raises(InputError, match=re.escape(expected_text)):
        parse_scenario({"group": [GROUP]} | keys)


def test_extends_supplies_missing_keys_and_seed_replaces_both(tmp_path):
    (tmp_path / "base.toml").write_text(
        'seed = 1\nround_count = 7\nbudget_bytes = 9\n[[group]]\nname="a"\nnode_count=2'
    )
    (tmp_path / "derived.toml").write_text('extends = "base.toml"\nround_count = 8')
    scenario = load_scenario(tmp_path / "derived.toml", seed=-1)
    assert (scenario.seed, scenario.round_count, scenario.budget_bytes, scenario.node_count) == (2**32 - 1, 8, 9, 2)
