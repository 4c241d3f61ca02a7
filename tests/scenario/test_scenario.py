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
        ({"job_seconds_range": [8, 2]}, "job_seconds_range = [8.0, 2.0]"),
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


def test_group_overrides_accumulate_along_a_chain_of_files(tmp_path):
    (tmp_path / "base.toml").write_text('group = [{name = "a", node_count = 2}, {name = "b", node_count = 3}]')
    (tmp_path / "middle.toml").write_text('extends = "base.toml"\ngroup_overrides.a.node_count = 5')
    (tmp_path / "top.toml").write_text('extends = "middle.toml"\ngroup_overrides.a.latency_ms = 7')
    groups = load_scenario(tmp_path / "top.toml").groups
    assert [(group.node_count, group.latency_ms) for group in groups] == [(5, 7), (3, 20)]


@pytest.mark.parametrize(
    ("text", "expected_text"),
    [
        ('extends = "top.toml"', "extends = 'top.toml' forms a cycle"),
        ('group = [{name = "a", node_count = 2}]\ngroup_overrides.b.node_count = 5', "group_overrides contains 'b'"),
        ('group = [{name = "a", node_count = 2}]\ngroup_overrides.a.node_count = 0', "node_count = 0"),
        ("group_overrides = 3", "group_overrides"),
    ],
)
def test_bad_base_file_is_refused(tmp_path, text, expected_text):
    (tmp_path / "base.toml").write_text(text)
    (tmp_path / "top.toml").write_text('extends = "base.toml"')
    with pytest.raises(InputError, match=re.escape(expected_text)):
        load_scenario(tmp_path / "top.toml")
