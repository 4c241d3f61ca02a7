"""`sheafmesh site`, for one node and through the mesh for a group."""

import json

from tests.runtime.support import wait_until


def list_change_ids(fleet, node_id):
    return [
        change["id"] for change in json.loads(fleet.run_command(f"site list {node_id}/node.toml --json"))["changes"]
    ]


def test_published_declaration_reaches_only_its_group_and_outlasts_other_manifests(fleet):
    fleet.start_line({"a": "position", "b": "position"}, canary_ids="b")
    declare = "site antenna-moved a/node.toml --fleet fleet --group canary --id storm"
    assert "run `sheafmesh publish" in fleet.run_command(declare, 2)
    fleet.run_command("publish fleet --via a/node.toml")
    assert "enrolled groups" in fleet.run_command(declare.replace("canary", "roofs"), 2)
    assert "expected one of" in fleet.run_command("site unit-changed a/node.toml lidar --fleet fleet", 2)

    fleet.run_command(declare)
    fleet.run_command("site unit-changed a/node.toml position --factor 100 --at 1h --id own")
    fleet.run_command("publish fleet --via a/node.toml")

    fleet.wait_for_manifest(3)
    wait_until(lambda: list_change_ids(fleet, "b") == ["storm"])
    assert list_change_ids(fleet, "a") == ["own"]
    assert "new unit of position, factor 100" in fleet.run_command("site list a/node.toml")
    assert "--fleet" in fleet.run_command("site withdraw b/node.toml storm", 1)

    fleet.run_command("site withdraw a/node.toml storm --fleet fleet")
    fleet.run_command("site withdraw a/node.toml own")
    fleet.run_command("site dismiss a/node.toml")

    wait_until(lambda: not list_change_ids(fleet, "b"))
    assert list_change_ids(fleet, "a") == ["dismissal"]
