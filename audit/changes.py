"""The schedule of `python -m audit changes`: faults strike while a pin, a deletion or a rollout is in flight."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import tomli_w

from audit import operations
from audit.clients import load_configuration, send_request
from audit.fleet import wait_until
from audit.history import Record
from audit.samples import INITIAL_BATCH_INDEX, encode_archive
from audit.schedule import NODE_IDS, Schedule

TRAINING_ROUNDS = 25
WRONG_LABEL_ROUNDS = 8
RECOVERY_ROUNDS = 10
MAX_ROLLOUT_ROUNDS = 80
PROMOTION_ROUNDS = 20
PROMOTED_ID, PROMOTED_SENSOR = "east-bus", "radar"


class ChangeSchedule(Schedule):
    def apply_faults(self) -> None:
        pinned_id, corrected_id = self._busiest_id, self._damaged_id
        self._wait_for_agreement("boot")
        self._sleep_rounds(TRAINING_ROUNDS)
        backup = self._back_up_node(self._restored_id, "backup")
        self._send_change("pin", pinned_id, "PUT", "/v1/models/pin")
        start_time = time.time()
        self._store_wrong_batch(corrected_id)
        self._sleep_rounds(WRONG_LABEL_ROUNDS)
        self._delete_wrong_batch(corrected_id, start_time)
        self._roll_out_encoders(backup)
        self._send_change("unpin", pinned_id, "DELETE", "/v1/models/pin")
        wait_until(self._have_rollouts_ended, MAX_ROLLOUT_ROUNDS * self._fleet.round_seconds)
        self._wait_for_agreement("rollout")
        self._sleep_rounds(RECOVERY_ROUNDS)
        self._promote_worse_encoder()
        operations.probe_revocation(self._fleet, self._back_up_node(operations.INFORMED_ID, "revocation"))

    def probe_stopped_nodes(self) -> None:
        """This schedule has no probes of single nodes."""

    def _send_change(self, name: str, node_id: str, method: str, path: str, body: bytes | None = None) -> None:
        """Kill the node while the request is in flight. Then repeat it until it is acknowledged, and kill it again."""
        fleet, target, first_time = self._fleet, self._fleet.targets[node_id], time.time()
        with ThreadPoolExecutor(1) as executor:
            request = executor.submit(send_request, target, method, path, body)
            time.sleep(self._generator.random() ** 3 * fleet.round_seconds)
            self._restart_nodes(node_id)
        operation, deadline = request.result(), time.time() + self._bound_seconds
        while operation["status"] != 200 and time.time() < deadline:
            self._sleep_rounds(0)
            # A conflict means that the killed request had already ended the rollout.
            if (operation := send_request(target, method, path, body))["status"] in (200, 409):
                self._restart_nodes(node_id)
                break
        fleet.recorder.write_record("change", name=name, first_time=first_time, **operation)
        self._sleep_rounds(3)

    def _create_wrong_batch(self, node_id: str) -> tuple[list[str], bytes]:
        """Return the ids and the archive of twice as many rows as the node has, with mirrored labels."""
        source = self._fleet.targets[node_id].source
        rows, row_count = source.create_test_set("wrong"), 2 * len(source.create_batch(INITIAL_BATCH_INDEX)["id"])
        rows |= {"beam": source.beam_count - 1 - rows["beam"], "blockage": 1 - rows["blockage"]}
        batch = {name: rows[name][:row_count] for name in [*source.input_shapes, *source.tasks]}
        sample_ids = [f"wrong-{index}" for index in range(row_count)]
        return sample_ids, encode_archive(batch | {"id": np.array(sample_ids)})

    def _store_wrong_batch(self, node_id: str) -> None:
        sample_ids, archive = self._create_wrong_batch(node_id)
        operation = send_request(self._fleet.targets[node_id], "POST", "/v1/samples", archive)
        expected = {"added_count": len(sample_ids)}
        self._fleet.recorder.write_record("correction", name="wrong rows", expected=expected, **operation)

    def _delete_wrong_batch(self, node_id: str, start_time: float) -> None:
        """The node's scores are exempt from `start_time`, when the batch was stored, until it has recovered."""
        fleet, target = self._fleet, self._fleet.targets[node_id]
        sample_ids, archive = self._create_wrong_batch(node_id)
        self._send_change("deletion", node_id, "DELETE", "/v1/samples", json.dumps({"id": sample_ids}).encode())
        operation, expected = send_request(target, "POST", "/v1/samples", archive), {"added_count": 0}
        fleet.recorder.write_record("correction", name="deleted rows after a SIGKILL", expected=expected, **operation)
        self._sleep_rounds(RECOVERY_ROUNDS)
        fleet.recorder.write_record("exemption", node=node_id, time=start_time, end_time=time.time())

    def _roll_out_encoders(self, backup: tuple[Path, float]) -> None:
        """Replace every encoder, node by node. Halfway, cut a bridge; at the end, wipe one disk and restore another."""
        fleet, link = self._fleet, (self._generator.choice(["west-roof", "east-roof"]), "relay")
        for index, node_id in enumerate(self._generator.sample(NODE_IDS, len(NODE_IDS))):
            if index == len(NODE_IDS) // 2:
                self._block_links("partition", link, link[::-1])
            self._install_definition(node_id, {"seed": fleet.definition["seed"] + 1})
        self._block_links("heal")
        for node_id, arguments in ((self._restored_id, backup), (self._wiped_id, ())):
            self._sleep_rounds(3)
            self._restart_on_other_disk(node_id, *arguments)

    def _promote_worse_encoder(self) -> None:
        """The node never switches to this encoder by itself."""
        encoders = self._fleet.definition["encoders"]
        narrow = encoders[PROMOTED_SENSOR] | {"arguments": {"hidden_sizes": [1]}}
        self._install_definition(PROMOTED_ID, {"encoders": encoders | {PROMOTED_SENSOR: narrow}})
        self._sleep_rounds(RECOVERY_ROUNDS)
        self._fleet.recorder.write_record("exemption", node=PROMOTED_ID, end_time=float("inf"))
        self._send_change("promotion", PROMOTED_ID, "POST", "/v1/models/promote")
        wait_until(lambda: self._have_rollouts_ended(PROMOTED_ID), PROMOTION_ROUNDS * self._fleet.round_seconds)

    def _install_definition(self, node_id: str, changes: Record, wait_rounds: int = 1) -> None:
        directory = self._fleet.targets[node_id].directory
        (directory / "fleet.toml").write_text(tomli_w.dumps(load_configuration(directory)[1] | changes))
        self._restart_nodes(node_id)
        self._sleep_rounds(wait_rounds)

    def _have_rollouts_ended(self, *node_ids: str) -> bool:
        statuses = (self._fleet.targets[node_id].last_status["reply"] for node_id in node_ids or NODE_IDS)
        return all(status["is_ready"] and not status["rollout"] for status in statuses)
