"""`python -m audit prepare` and `shard`: one fleet on several machines, each of which operates its own three nodes.

Every machine follows the same schedule, by the fleet's round. Power losses and partitions come from outside. After a
power loss, the same command restarts the nodes and repeats the step that was in flight.
"""

import os
import shutil
import time
from collections.abc import Callable
from pathlib import Path

from audit import operations
from audit.changes import ChangeSchedule
from audit.clients import send_request
from audit.fleet import INVENTORY, Fleet, Installation, enroll_fleet
from audit.history import Recorder, load_history
from audit.schedule import record_schedule

FIRST_PORT = 7400
KINDS = ("roof", "pole", "bus")
REVOKED_ID, INFORMED_ID = "host0-bus", "host0-pole"


def describe_fleet(host_count: int) -> Installation:
    """Return a triangle for each machine, with the roofs in a line."""
    inventory = {}
    for index in range(host_count):
        roof, pole, bus = (f"host{index}-{kind}" for kind in KINDS)
        neighbours = {roof: [pole, bus, *[f"host{index - 1}-roof"][:index]], pole: [bus], bus: []}
        for kind, (node_id, peer_ids) in zip(KINDS, neighbours.items(), strict=True):
            inventory[node_id] = (*INVENTORY[f"west-{kind}"][:2], "+".join(peer_ids))
    return Installation(inventory, diameter_hops=host_count + 1)


def prepare_fleet(directory: Path, hosts: list[str], round_seconds: float, delay_seconds: float) -> None:
    """Write the directory that every machine needs. The fleet's epoch is `delay_seconds` from now."""
    installation = describe_fleet(len(hosts))
    installation.model["epoch_unix_seconds"] = time.time() + delay_seconds
    addresses = {
        node_id: f"{hosts[index // len(KINDS)]}:{FIRST_PORT + index}"
        for index, node_id in enumerate(installation.inventory)
    }
    enroll_fleet(directory, installation, addresses, round_seconds)
    (directory / "revoked.json").write_bytes(operations.sign_revocation(directory, REVOKED_ID))


class DurableFleet(Fleet):
    def start_nodes(self, *node_ids: str) -> None:
        """Make the history and the operator's changes to files durable first."""
        self.recorder.sync_file()
        os.sync()
        super().start_nodes(*node_ids)


class ShardSchedule(ChangeSchedule):
    def apply_faults(self) -> None:
        fleet, history = self._fleet, load_history([self._fleet.directory.parent])
        finished_rounds = {record["round"] for record in history.get_records("step")}
        for round_number, apply_step in self._list_steps().items():
            if round_number not in finished_rounds:
                while time.time() < self._get_time(round_number):
                    fleet.recorder.sync_file()
                    time.sleep(self._generator.random())
                print(f"Applying the step of round {round_number}", flush=True)
                apply_step()
                fleet.recorder.write_record("step", round=round_number)
                fleet.recorder.sync_file()

    def _list_steps(self) -> dict[int, Callable[[], object]]:
        fleet, (roof_id, pole_id, bus_id) = self._fleet, self._fleet.targets
        backup = fleet.directory / "copies" / "backup" / pole_id

        def back_up_pole() -> None:
            shutil.rmtree(backup, ignore_errors=True)
            self._back_up_node(pole_id, "backup")

        return {
            35: back_up_pole,
            40: lambda: self._send_change("pin", roof_id, "PUT", "/v1/models/pin"),
            50: lambda: self._store_wrong_batch(bus_id),
            58: lambda: self._delete_wrong_batch(bus_id, self._get_time(50)),
            80: lambda: [self._install_definition(node_id, {"seed": 1}) for node_id in fleet.targets],
            100: lambda: self._restart_on_other_disk(pole_id, backup, self._get_time(35)),
            105: lambda: self._restart_on_other_disk(bus_id),
            130: lambda: self._send_change("unpin", roof_id, "DELETE", "/v1/models/pin"),
            160: lambda: self._send_change("promotion", roof_id, "POST", "/v1/models/promote"),
            175: lambda: self._wait_for_agreement("rollout", is_full_bound=True),
            200: self._send_revocation,
            225: lambda: operations.record_revocations(fleet, self._read_revocation(), REVOKED_ID),
        }

    def _get_time(self, round_number: int) -> float:
        return self._fleet.definition["epoch_unix_seconds"] + round_number * self._fleet.round_seconds

    def _read_revocation(self) -> bytes:
        return (self._fleet.directory / "revoked.json").read_bytes()

    def _send_revocation(self) -> None:
        if target := self._fleet.targets.get(INFORMED_ID):
            send_request(target, "POST", "/v1/revocations", self._read_revocation())
            self._restart_nodes(INFORMED_ID)


def run_shard(prepared_directory: Path, host_index: int, output_directory: Path, seed: int) -> None:
    """Run this machine's nodes in a copy of `prepared_directory`, or resume those of `output_directory`."""
    directory, history = output_directory / "fleet", load_history([output_directory])
    if not history.get_records("offline_ingest"):
        shutil.copytree(prepared_directory, directory, dirs_exist_ok=True)
    installation = describe_fleet(len(list((directory / "nodes").iterdir())) // len(KINDS))
    ports = {f"host{host_index}-{kind}": FIRST_PORT + len(KINDS) * host_index + i for i, kind in enumerate(KINDS)}
    fleet = DurableFleet(directory, Recorder(output_directory), installation, ports, seed, "shard")
    for node_id, target in fleet.targets.items():
        records = history.get_records("offline_ingest", node_id) + history.get_replies("ingest", node_id)
        target.acknowledged_batches = list(dict.fromkeys(record["batch"] for record in records))
    record_schedule(ShardSchedule(fleet, seed), fleet)
