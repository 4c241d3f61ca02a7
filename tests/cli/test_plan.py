"""`sheafmesh plan`, and the commands that take its files."""

import csv
import json
from pathlib import Path

import pytest

from benchmarks.city_inventories import format_inventory
from sheafmesh.config import load_node_config
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.record.schedule import Schedule
from sheafmesh.testbed.scenario import load_scenario

SITES = """\
id,address,sensors,tasks,latitude,longitude,range_m,uplink_kbps,area,owner
roof,10.0.0.1,radar+position,beam,48.1370,11.5750,300,2000,Altstadt,"Smith, J."
pole-1,10.0.0.2,position,beam,48.1380,11.5750,120,300,Altstadt,
pole-2,10.0.0.3,radar,beam,48.1375,11.5760,120,,Süd,
pole-3,10.0.0.4,position,beam,48.1375,11.5775,120,400,süd,
"""
SPREADSHEET_SITES = """\
Sites of 2027;;
ID;Address;Sensors;Tasks;Lat;Lon;Range (m);Uplink kbps;Area\r
roof;10.0.0.1;Radar, Position;Beam;48,137 N;11,575 E;0,3 km;2 Mbps;Altstadt\r
pole-1;10.0.0.2;position;beam;48°08'16.8"N;11,575;120,0;300;Altstadt\r
;;;;;;;;\r
pole-2;10.0.0.3;radar;beam;48,1375;11,576;120m;;Süd\r
pole-3;10.0.0.4;position;beam;48,1375;11,5775;120;400;süd\r
"""
LINKS = {"roof": {"pole-1", "pole-2"}, "pole-1": {"roof", "pole-2"}, "pole-2": {"roof", "pole-1", "pole-3"}}
LINKS["pole-3"] = {"pole-2"}


def read_enrolled_links():
    configs = map(load_node_config, Path("fleet/nodes").glob("*/node.toml"))
    return {config.id: {peer.id for peer in config.peers} for config in configs}


def read_scenario_links(path="plan/scenario.toml"):
    city = Deployment(load_scenario(Path(path))).city
    return {node.id: {city.nodes[other].id for other in city.get_neighbors(node.index, 0)} for node in city.nodes}


@pytest.mark.parametrize("text", [SITES, SPREADSHEET_SITES], ids=["clean", "spreadsheet"])
def test_enroll_and_scenario_have_the_planned_links(run_command, text):
    Path("sites.csv").write_text(text)

    output = run_command("plan sites.csv --fleet fleet")
    run_command("enroll fleet plan/inventory.csv")

    assert "Sites that are single points of failure (1): pole-2 (cuts off 1)." in output
    assert read_enrolled_links() == read_scenario_links() == LINKS
    deployment = Deployment(load_scenario(Path("plan/scenario.toml")))
    deployment.verify_budgets()
    assert sorted(deployment.fleet.encoders) == ["position", "radar"]
    assert [(node.area, node.uplink_kbps, set(node.sensors)) for node in deployment.city.nodes] == [
        ("altstadt", 2000, {"radar", "position"}),
        ("altstadt", 300, {"position"}),
        ("sud", 500, {"radar"}),
        ("sud", 400, {"position"}),
    ]


def test_other_columns_are_kept(run_command):
    Path("sites.csv").write_text(SITES)
    run_command("plan sites.csv")

    rows = list(csv.reader(Path("plan/inventory.csv").read_text().splitlines()))
    assert [row[:-1] for row in rows] == list(csv.reader(SITES.splitlines()))


def test_site_added_to_a_plan_gets_the_only_new_links(run_command):
    Path("sites.csv").write_text(format_inventory("square", 300, seed=3, rooftop_ratio=30))
    run_command("plan sites.csv")
    new_row = "new,10.9.9.9,radar,beam,33.4,-111.9,2000,2000,north-east\n"
    Path("sites.csv").write_text(Path("plan/inventory.csv").read_text() + new_row)

    report = json.loads(run_command("plan sites.csv --output again --json"))

    assert report["new_link_count"] == len(read_scenario_links("again/scenario.toml")["new"]) == 3


def test_simulate_runs_the_scenario_with_the_predicted_bound(run_command):
    Path("sites.csv").write_text(SITES.replace("radar", "thermal"))
    report = json.loads(run_command("plan sites.csv --parameter-count 3000 --json"))
    event = '[[event]]\nkind = "partition"\nround_range = [1, 1]\ntargets = ["sud"]\n'
    Path("cut.toml").write_text(f'extends = "plan/scenario.toml"\nround_count = 3\n{event}')

    run_command("simulate cut.toml --output run --workers 1")

    assert json.loads(Path("run/report.json").read_text())["node_count"] == 4
    (heal,) = Schedule(Deployment(load_scenario(Path("cut.toml")))).heals
    assert (heal.bound_rounds, heal.diameter_hops) == (report["heal"]["bound_rounds"], report["depth"]["diameter_hops"])


def test_bus_keeps_its_candidates_and_gets_no_link(run_command):
    rows = SITES.replace("owner", "candidates").replace('"Smith, J."', "")
    Path("sites.csv").write_text(rows + "bus,0.0.0.0,position,beam,48.1371,11.575,300,,,pole-3+pole-1\n")

    report = json.loads(run_command("plan sites.csv --fleet fleet --json"))
    run_command("enroll fleet plan/inventory.csv")

    assert (report["mobile_count"], report["unconnected_ids"]) == (1, [])
    assert read_enrolled_links() == LINKS | {"bus": set()}
    assert read_scenario_links()["bus"] == {"pole-1", "pole-3"}


@pytest.mark.parametrize(
    ("old", "new", "options", "message"),
    [
        ("48.1380", "148.138", "", "line 3: latitude = '148.138'"),
        ("48.1380,11.5750", ",", "", "line 3: node 'pole-1' has no latitude and longitude"),
        (",120,300", ",,300", "", "line 3: node 'pole-1' has no range_m"),
        (",120,300", ",1.200,300", "", "line 3: range_m = '1.200' is ambiguous"),
        (",120,300", ",-5,300", "", "line 3: range_m = '-5'"),
        (",120,300", ",120,2", "", "line 3: uplink_kbps is 2, but node 'pole-1' needs at least"),
        ("longitude", "x", "", "0 columns for 'longitude'"),
        ("", "", "--budget-bytes 900", "line 2: budget_bytes is 900"),
        ("", "", "--range-m nan", "nan is not a positive number"),
        ("", "", "--fleet fleet --parameter-count 5000", "--parameter-count 5000 conflicts"),
        ("radar,", "r\x1b[2J,", "", "line 4: sensors"),
        (",120,300", ",120 ft,300", "", "line 3: range_m = '120 ft'"),
        ("radar,", "sonar,", "--fleet fleet", "line 4: sensors: 'sonar' is not one of"),
    ],
)
def test_bad_input_is_named_and_writes_nothing(run_command, old, new, options, message):
    Path("sites.csv").write_text(SITES.replace(old, new))

    assert message in run_command(f"plan sites.csv {options}", expected_status=2)
    assert not Path("plan").exists()


def test_input_is_never_replaced(run_command):
    Path("inventory.csv").write_text(SITES)

    assert "would replace inventory.csv" in run_command("plan inventory.csv --output .", expected_status=2)
