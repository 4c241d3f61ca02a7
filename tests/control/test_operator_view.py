"""Results and histories on real processes."""

import json
from pathlib import Path

import numpy as np

from tests.runtime.support import wait_until
from tests.support import create_samples


def send_feedback(client, seed, stuck_position=None):
    batch = create_samples(20, seed)[1]
    for index, (position, powers) in enumerate(zip(batch.inputs["position"], batch.labels["beam"], strict=True)):
        client.advise_beams("beam", {"position": [stuck_position or position]}, request_id=f"{seed}-{index}")
        client.send_feedback(f"{seed}-{index}", {"beam": [np.maximum(powers, 0.1).tolist()]})


def test_results_and_a_stuck_sensor_are_seen_two_hops_away_and_after_a_crash(fleet):
    fleet.start_line(dict.fromkeys("abc", "position"), canary_ids="c")
    client, seeds = fleet.connect("c"), iter(range(1, 1000))

    def list_events():
        history = json.loads(fleet.run_command("history a/node.toml --node c --json"))
        return [(event["kind"], event["detail"]) for event in history["events"]]

    wait_until(
        lambda: send_feedback(client, next(seeds)) or "measured_beam_count" in client.get_status()["results"]["served"]
    )
    send_feedback(client, next(seeds), stuck_position=[0.25, 0.25])
    wait_until(lambda: "sensor fault" in dict(list_events()))
    wait_until(lambda: "sensor fault" in fleet.get_mesh_status("a")["problems"])
    summary = fleet.get_mesh_status("a")
    assert "position is stuck" in str(summary["worst_nodes"])
    assert summary["groups"]["canary"]["results"]["served"]["beam_set_size"]["node_count"] == 1
    assert "power loss, dB" in fleet.run_command("status a/node.toml --mesh")

    fleet.kill_node("c")
    assert "has not answered" in fleet.run_command("history a/node.toml --node c", expected_status=1)
    fleet.start_node("c")
    wait_until(lambda: fleet.is_linked("c") and fleet.is_linked("b"))
    assert "after a crash" in dict(events := list_events())["start"]
    assert "sensor fault" in dict(events[: max(i for i, (kind, _) in enumerate(events) if kind == "start")])
    assert "commits" in fleet.run_command("history c/node.toml --since 1h")
    assert "--since = 'noon'" in fleet.run_command("history c/node.toml --since noon", expected_status=2)
    stored = b"".join(path.read_bytes() for path in Path("c").glob("*.history.*"))
    assert np.float32([0.25, 0.25]).tobytes() not in stored
