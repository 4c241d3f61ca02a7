from dataclasses import replace

from sheafmesh.cli.fleet_status import format_fleet_table
from sheafmesh.runtime.monitoring.health import HealthLimits, assess_fleet
from sheafmesh.runtime.monitoring.polling import PollResult


def create_result(node_id, up_peer_ids, down_peer_ids=(), is_every_task_ready=True, **fields):
    links = [{"peer_id": peer_id, "is_up": peer_id in up_peer_ids} for peer_id in (*up_peer_ids, *down_peer_ids)]
    status = {
        "id": node_id,
        "round": 100,
        "is_ready": True,
        "sample_count": 50,
        "tasks": ["beam"],
        "held_out_score": 80.0,
        "links": links,
        "encoders": {"radar": {"is_in_sync": True}},
        "late_round_fraction": 0.05,
        "mesh_gain": {"points": -3.0, "margin": 8.0},
    }
    return PollResult(node_id, status | fields, is_ready=is_every_task_ready)


def test_each_problem_is_found_and_the_worst_node_is_first():
    leaves = {
        "empty": {"is_ready": False, "sample_count": 0, "held_out_score": None},
        "stalled": {"round": 90},
        "slow": {"late_round_fraction": 0.4, "held_out_score": 81.0},
        "lagging": {"encoders": {"radar": {"is_in_sync": False}}},
        "mislabelled": {"held_out_score": 30.0},
        "harmed": {"mesh_gain": {"points": -15.0, "margin": 8.0}},
        "other-task": {"tasks": ["blockage"], "held_out_score": 30.0},
    }
    results = [
        create_result("hub", [*leaves, "firewalled", "deaf"], ["dead", "island-1"]),
        *(create_result(node_id, ["hub"], **fields) for node_id, fields in leaves.items()),
        create_result("deaf", [], ["hub"]),
        create_result("island-1", ["island-2"], ["hub"]),
        create_result("island-2", ["island-1"]),
        PollResult("dead", None, "timed out"),
        PollResult("firewalled", None, "timed out"),
    ]
    nodes = assess_fleet(results, HealthLimits())
    assert [(node.id, *node.problems) for node in nodes] == [
        ("dead", "down"),
        ("empty", "not ready"),
        ("deaf", "cut off"),
        ("island-1", "cut off"),
        ("island-2", "cut off"),
        ("stalled", "late"),
        ("slow", "late"),
        ("lagging", "behind"),
        ("mislabelled", "scoring badly"),
        ("harmed", "better alone"),
        ("firewalled", "no answer"),
        ("other-task",),
        ("hub",),
    ]
    lines = format_fleet_table(nodes, 3).splitlines()
    assert lines[0].startswith("13 nodes: 2 healthy, 1 down, 1 not ready, 3 cut off, 2 late")
    assert lines[1] == "Mean gain over training alone: -4.1 points on 11 nodes"
    assert "-3.0 +/-8" in lines[5]
    assert (lines[4].split()[0], lines[-1]) == ("dead", "... and 10 more; --limit 0 shows all")


def assess_beside_hub(up_peer_ids=("hub",), hub_margin=0.0, **fields):
    results = [
        create_result("hub", ["node", "other"], held_out_score_margin=hub_margin),
        create_result("other", ["hub"], held_out_score_margin=hub_margin),
        create_result("node", up_peer_ids, **fields),
    ]
    return assess_fleet(results, HealthLimits())


def test_node_that_fails_its_readiness_probe_is_not_ready():
    assert assess_beside_hub(is_every_task_ready=False)[0].problems == {"not ready": "a task has no model"}


def test_node_without_any_link_is_cut_off_unless_it_is_the_whole_fleet():
    assert assess_beside_hub(up_peer_ids=())[0].problems == {"cut off": "alone"}
    assert assess_fleet([create_result("node", [])], HealthLimits())[0].problems == {}


def test_low_score_counts_only_beyond_both_margins():
    assert "scoring badly" in assess_beside_hub(held_out_score=50.0, held_out_score_margin=20.0)[0].problems
    assert not assess_beside_hub(hub_margin=25.0, held_out_score=50.0, held_out_score_margin=20.0)[0].problems


def test_node_without_a_score_is_not_counted_as_healthy():
    table = format_fleet_table(assess_beside_hub(held_out_score=None), 0)
    assert table.startswith("3 nodes: 2 healthy, 1 without a score")


def test_node_that_was_polled_earlier_is_not_late():
    later = [replace(create_result(node_id, ["first"], round=110), reply_time_rounds=10.0) for node_id in "ab"]
    assert not any(node.problems for node in assess_fleet([create_result("first", "ab"), *later], HealthLimits()))


def test_link_between_two_unreachable_apis_does_not_cut_the_fleet():
    results = [create_result("a", "b"), create_result("d", "c"), *(PollResult(i, None, "timed out") for i in "bc")]
    nodes = assess_fleet(results, HealthLimits(), [("a", "b"), ("b", "c"), ("c", "d")])
    assert {problem for node in nodes for problem in node.problems} == {"no answer"}


def test_node_is_not_late_because_the_round_numbers_of_the_others_lead_mesh_time():
    results = [create_result(node_id, ["c"], round=115, round_lead=15) for node_id in "ab"]
    assert not any(node.problems for node in assess_fleet([*results, create_result("c", ["a", "b"])], HealthLimits()))


def test_quarantined_refused_and_disputed_nodes_are_named():
    def create_faults(**fields):
        return {"radar": {"quarantine": None, "refused_peers": [], "is_disputed": False} | fields}

    results = [
        create_result("hub", ["broken", "refused", "disputed"], faults=create_faults(refused_peers=["refused"])),
        create_result("broken", ["hub"], faults=create_faults(quarantine="wrong_sum")),
        create_result("refused", ["hub"]),
        create_result("disputed", ["hub"], faults=create_faults(is_disputed=True)),
    ]
    assert [(node.id, node.problems) for node in assess_fleet(results, HealthLimits())] == [
        ("broken", {"quarantined": "radar: wrong_sum"}),
        ("disputed", {"suspect": "no other holder computes its radar weights"}),
        ("refused", {"suspect": "its sums are refused by hub"}),
        ("hub", {}),
    ]
