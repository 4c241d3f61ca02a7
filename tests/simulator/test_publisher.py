"""Published manifests in the fault search."""

import pytest

from sheafmesh.control.manifest import FleetManifest
from sheafmesh.testbed.scenario import parse_scenario
from sheafmesh.testbed.simulator import fault_search, publisher
from sheafmesh.testbed.sizing import MIN_PARAMETER_COUNT


@pytest.fixture
def run_publications(monkeypatch):
    def list_failures(*kinds):
        groups = [{"name": name, "node_count": 1, "sensor_sets": ["position"], "task_sets": ["beam"]} for name in "ab"]
        events = [{"kind": "wipe", "round_range": [20, 20], "targets": ["b"]}]
        keys = {"round_count": 44, "parameter_count": MIN_PARAMETER_COUNT, "group": groups, "event": events}
        monkeypatch.setattr(fault_search, "draw_scenario", lambda seed: parse_scenario(keys))
        monkeypatch.setattr(fault_search, "inject_faults", lambda simulation, scenario: [])
        monkeypatch.setattr(publisher, "SEQUENCES", [kinds])
        monkeypatch.setattr(publisher, "RETRY_ROUNDS", 0)
        return fault_search.run_seed(0, "log", has_publications=True).failures

    return list_failures


@pytest.mark.parametrize(
    "kinds",
    [("unusable", "settings"), ("canary", "promote"), ("canary", "abort"), ("canary", "repeat", "promote", "repeat")],
    ids="-".join,
)
def test_manifests_reach_a_wiped_node_and_break_no_promise(run_publications, kinds):
    assert run_publications(*kinds) == []


def test_canary_that_spreads_is_a_failure(run_publications, monkeypatch):
    monkeypatch.setattr(FleetManifest, "get_revision", lambda manifest, node_id: manifest.canary or manifest.stable)
    assert any("outside its group" in failure for failure in run_publications("canary"))


def test_manifest_that_is_never_applied_is_a_failure(run_publications):
    assert sum("state='rejected'" in failure for failure in run_publications("unusable")) == 2


def test_node_that_gets_a_worse_encoder_just_after_a_wipe_fetches_the_replaced_one():
    assert fault_search.run_seed(950120, "log", has_publications=True).failures == []
