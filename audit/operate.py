"""The schedule of `python -m audit operate`: feedback and published changes, while nodes and their processes fail."""

import json
import shutil
import signal
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import safetensors.numpy
import tomli_w

from audit import operations
from audit.clients import send_request
from audit.exports import load_encoder_weights
from audit.feedback import FeedbackClient
from audit.fleet import find_free_ports, run_command, wait_for_start, wait_until
from audit.history import Record
from audit.probes import flip_bit
from audit.proxy import LOOPBACK_HOST
from audit.schedule import FULL_NODE_ID, NODE_IDS, Schedule

TRAINING_ROUNDS = 20
FILE_BUDGET_BYTES = 20_000
CANARY_IDS = ("west-bus", "east-roof")  # They hold a radar, and are not neighbours.
MISCONFIGURED_ID = "east-pole"
OUTDATED_DISK_ROUNDS, START_TIMEOUT_ROUNDS = 10, 6  # By docs/guarantees.md.
RELOAD_ROUNDS, TRIAL_ROUNDS = 12, 12  # By docs/operations/publishing.md.


class OperationSchedule(Schedule):
    """The operator has a copy of the fleet directory, so a change reaches a node only through the mesh."""

    def apply_faults(self) -> None:
        fleet, stop_event = self._fleet, threading.Event()
        self._operator_directory = fleet.directory.parent / "operator"
        ignore = shutil.ignore_patterns("data", "identity.key.*", "node.log")
        shutil.copytree(fleet.directory, self._operator_directory, ignore=ignore)
        with ThreadPoolExecutor(len(NODE_IDS)) as executor:
            clients = [FeedbackClient(target, fleet.recorder, fleet.round_seconds) for target in fleet.targets.values()]
            futures = [executor.submit(client.run_until_stopped, stop_event) for client in clients]
            try:
                self._apply_steps()
            finally:
                stop_event.set()
        for future in futures:
            future.result()

    def probe_stopped_nodes(self) -> None:
        """This schedule has no probes of single nodes."""

    def _apply_steps(self) -> None:
        self._wait_for_agreement("boot")
        self._sleep_rounds(TRAINING_ROUNDS)
        backup = self._back_up_running_node(self._restored_id, "first")
        self._kill_child_processes()
        self._start_cut_off()
        first_manifest = self._publish_during_partition()
        self._replace_disk("restore", self._restored_id, *backup)
        self._publish_wrong_address()
        self._abort_canary()
        self._publish_weights_file()
        self._send_bad_manifests(first_manifest)
        self._revert_encoder()
        operations.probe_revocation(self._fleet)

    def _kill_child_processes(self) -> None:
        fleet = self._fleet
        for node_id in (self._busiest_id, self._get_sequencer("position"), self._generator.choice(NODE_IDS)):
            for role in self._generator.sample(["server", "trainer"], 2):
                fleet.kill_child(node_id, role)
                wait_for_start(fleet.targets[node_id], fleet.processes[node_id])
                self._sleep_rounds(2)
        fleet.pause_trainer(self._busiest_id, 5 * fleet.round_seconds)
        self._wait_for_agreement("child processes")

    def _start_cut_off(self) -> None:
        """Start a node on an outdated disk without links, and restore them after its timeout."""
        node_id = self._generator.choice(["west-pole", "west-bus", "east-pole", "east-bus"])
        self._fleet.stop_nodes(signal.SIGKILL, node_id)
        self._block_links("partition", *(link for link in self._fleet.links if node_id in link))
        self._sleep_rounds(OUTDATED_DISK_ROUNDS)
        self._fleet.start_nodes(node_id)
        self._sleep_rounds(START_TIMEOUT_ROUNDS + 1)
        self._block_links("heal")
        self._wait_for_agreement("cut-off start")

    def _publish_during_partition(self) -> bytes:
        """Publish in the west while a node is down, and kill the node that acknowledged it. Return the manifest."""
        self._fleet.stop_nodes(signal.SIGKILL, "west-bus")
        self._block_links("partition", ("relay", "east-roof"), ("east-roof", "relay"))
        self._edit_file("fleet.toml", file_budget_bytes=FILE_BUDGET_BYTES)
        version = self._publish("west-pole", "publish")
        self._restart_nodes("west-pole")
        self._sleep_rounds(4)
        self._fleet.start_nodes("west-bus")
        self._block_links("heal")
        self._wait_for_manifest("partition", version)
        return (self._operator_directory / "published.manifest").read_bytes()

    def _publish_wrong_address(self) -> None:
        """Move a node to a port and to peers' addresses that nobody uses. Then publish the earlier values."""
        path, (listen_port, peer_port) = f"nodes/{MISCONFIGURED_ID}/node.toml", find_free_ports(2)
        original = self._edit_file(path)
        peers = [peer | {"address": f"{LOOPBACK_HOST}:{peer_port}"} for peer in original["peers"]]
        self._edit_file(path, listen_address=f"{LOOPBACK_HOST}:{listen_port}", peers=peers)
        version = self._publish("relay", "publish")
        timeout_seconds = self._bound_seconds + (TRIAL_ROUNDS + RELOAD_ROUNDS) * self._fleet.round_seconds
        deadline = time.time() + timeout_seconds
        self._fleet.recorder.write_record("cut_off_trial", node=MISCONFIGURED_ID, version=version, deadline=deadline)

        def has_reverted() -> bool:
            status = self._get_status(MISCONFIGURED_ID)
            return status["manifest"]["state"] == "rejected" and any(link["is_up"] for link in status["links"])

        wait_until(has_reverted, timeout_seconds)
        self._edit_file(path, **original)
        self._wait_for_manifest("corrected address", self._publish("west-roof", "publish"))

    def _abort_canary(self) -> None:
        """Promote a canary on one node, abort it while the other is down, and restore a backup that has it."""
        fleet, encoders = self._fleet, self._edit_file("fleet.toml")["encoders"]
        promoted_id, stopped_id = sorted(CANARY_IDS, key=self.node_order.index, reverse=True)
        stable_digest = self._get_status(promoted_id)["encoder_digests"]["radar"]
        canary = encoders["radar"] | {"arguments": {"hidden_sizes": [64, 56]}}
        self._edit_file("fleet.toml", encoders=encoders | {"radar": canary})
        self._wait_for_manifest("canary", self._publish("relay", "publish", "--group", "canary"), has_one_log=False)
        self._sleep_rounds(TRAINING_ROUNDS)
        promotion_time = time.time()
        self._run_command(promoted_id, "models", "promote", self._get_config_path(promoted_id))
        self._sleep_rounds(2)
        backup = self._back_up_running_node(promoted_id, "canary")
        digests = {node_id: self._get_status(node_id)["encoder_digests"]["radar"] for node_id in NODE_IDS}
        fleet.stop_nodes(signal.SIGKILL, stopped_id)
        version = self._publish("relay", "rollout", "abort")
        arguments = ("publish", self._operator_directory, "--via", self._get_config_path("relay"))
        self._run_command("relay", *arguments, expected_status=2)
        self._edit_file("fleet.toml", encoders=encoders)
        fleet.start_nodes(stopped_id)
        self._wait_for_manifest("abort", version)
        wait_until(lambda: not any(self._get_status(node)["rollout"] for node in CANARY_IDS), self._bound_seconds)
        fields = {"sensor": "radar", "stable_digest": stable_digest, "canary_digests": digests, "group": CANARY_IDS}
        fleet.recorder.write_record("withdrawal", **fields)
        fleet.recorder.write_record("exemption", node=promoted_id, time=promotion_time, end_time=time.time())
        self._replace_disk("restored canary", promoted_id, *backup)

    def _publish_weights_file(self) -> None:
        """Publish the trained camera encoder through a node without a camera. Kill one holder, and wipe another."""
        fleet, directory = self._fleet, self._operator_directory
        self._run_command(FULL_NODE_ID, "export", self._get_config_path(FULL_NODE_ID), "--output", directory / "a.pt2")
        weights_path = directory / "camera.safetensors"
        safetensors.numpy.save_file(load_encoder_weights(directory / "a.pt2", sensor_index=0), weights_path)
        encoders = self._edit_file("fleet.toml")["encoders"]
        camera = encoders["camera"] | {"pretrained_weights": weights_path.name, "pretrained_modules": [""]}
        self._edit_file("fleet.toml", encoders=encoders | {"camera": camera})
        previous_digest, start_time = self._get_status(FULL_NODE_ID)["encoder_digests"]["camera"], time.time()
        version = self._publish("west-bus", "publish")
        self._sleep_rounds(2)
        self._restart_nodes("east-roof")
        self._restart_on_other_disk(self._wiped_id)
        # A node may send the file to each of its other two neighbours.
        transfer_rounds = 2 * weights_path.stat().st_size / FILE_BUDGET_BYTES
        self._wait_for_manifest("weights file", version, transfer_rounds)
        fields = {"sensor": "camera", "previous_digest": previous_digest, "budget_bytes": FILE_BUDGET_BYTES}
        fleet.recorder.write_record("file_transfer", time=start_time, end_time=time.time(), **fields)

    def _send_bad_manifests(self, first_manifest: bytes) -> None:
        latest = (self._operator_directory / "published.manifest").read_bytes()
        target = self._fleet.targets[self._wiped_id]
        for name, body, status in (("older", first_manifest, 409), ("altered", flip_bit(latest, 30), 400)):
            operation = send_request(target, "PUT", "/v1/manifest", body)
            fields = {"name": f"{name} manifest", "expected_status": status, "expected_text": ""}
            self._fleet.recorder.write_record("bad_request", **fields, **operation)

    def _revert_encoder(self) -> None:
        """Order a revert to the latest restore point while the east is cut off, and kill the node that took it."""
        fleet, sensor = self._fleet, "position"
        self._block_links("partition", ("relay", "east-roof"), ("east-roof", "relay"))
        options = (
            "--fleet",
            self._operator_directory,
            "--sensor",
            sensor,
            "--round",
            self._get_status("relay")["round"],
        )
        self._run_command("relay", "models", "revert", self._get_config_path("relay"), *options)
        self._restart_nodes("relay")
        self._block_links("heal")
        self._wait_for_agreement("revert", is_full_bound=True)
        for target in fleet.targets.values():
            if sensor in target.source.input_shapes:
                operation = send_request(target, "GET", "/v1/models/restore-points")
                fleet.recorder.write_record("revert", sensor=sensor, **operation)

    def _back_up_running_node(self, node_id: str, copy_name: str) -> tuple[Path, float]:
        """Return the copy, and a time before which every acknowledged sample must be in it."""
        directory, start_time = self._fleet.directory / "copies" / copy_name / node_id, time.time()
        directory.mkdir(parents=True)
        self._run_command(node_id, "backup", self._get_config_path(node_id), "--output", directory / "data")
        return directory, start_time

    def _publish(self, node_id: str, *arguments: str) -> int:
        """Run a command that publishes through `node_id`, and return the version that this node then has."""
        self._run_command(node_id, *arguments, self._operator_directory, "--via", self._get_config_path(node_id))
        operation = send_request(self._fleet.targets[node_id], "GET", "/v1/manifest")
        operation["reply"].pop("document", None)
        self._fleet.recorder.write_record("publication", **operation)
        return operation["reply"]["version"]

    def _wait_for_manifest(self, name: str, version: int, transfer_rounds: float = 0, has_one_log: bool = True) -> None:
        """The manual gives no time for the spread. The audit allows the reconvergence bound, and one reload."""
        timeout_seconds = self._bound_seconds + (RELOAD_ROUNDS + transfer_rounds) * self._fleet.round_seconds
        self._fleet.recorder.write_record("spread", name=name, version=version, deadline=time.time() + timeout_seconds)

        def is_applied(node_id: str) -> bool:
            manifest = self._get_status(node_id)["manifest"] or {}
            return manifest.get("applied_version") == version and manifest["state"] == "applied"

        wait_until(lambda: all(map(is_applied, NODE_IDS)), timeout_seconds)
        if has_one_log:
            self._wait_for_agreement(name)

    def _run_command(self, node_id: str, *arguments: object, expected_status: int = 0) -> None:
        start_time, result = time.time(), run_command(*arguments, check=False)
        self._fleet.recorder.write_record(
            "command",
            node=node_id,
            time=start_time,
            end_time=time.time(),
            arguments=json.dumps(list(map(str, arguments))),
            exit_status=result.returncode,
            expected_status=expected_status,
            output=result.stdout + result.stderr,
        )

    def _edit_file(self, relative_path: str, **changes: object) -> Record:
        """Replace keys of one of the operator's TOML files, and return its content."""
        path = self._operator_directory / relative_path
        content = tomllib.loads(path.read_text()) | changes
        path.write_text(tomli_w.dumps(content))
        return content

    def _get_config_path(self, node_id: str) -> Path:
        return self._fleet.targets[node_id].directory / "node.toml"

    def _get_status(self, node_id: str) -> Record:
        return self._fleet.targets[node_id].last_status["reply"]
