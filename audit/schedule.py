"""The fault schedule of `python -m audit run`. The seed draws the data, the load, the targets and the instants."""

import itertools
import json
import math
import random
import signal
import time
from collections import defaultdict
from collections.abc import Collection
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from audit import full_disk, isolated, operations, probes, reconfiguration
from audit.clients import Target, Workload, record_resumed_rounds, send_request
from audit.exports import export_models, record_export
from audit.fleet import ENVIRONMENT, INVENTORY, Fleet, Installation, enroll_fleet, find_free_ports, wait_until
from audit.history import ENTRY_HASH_FIELDS, Record, Recorder
from audit.http_probes import HttpProbe
from audit.proxy import LOOPBACK_HOST
from audit.recordings import count_parameters

NODE_IDS = list(INVENTORY)
FULL_NODE_ID = "west-roof"  # It has all sensors and both tasks.
OUTAGE_ROUNDS = 15
HIDDEN_SIZES = [64, 64]  # The default encoder's.


def compute_bound_rounds(definition: Record, installation: Installation) -> float:
    """Return the reconvergence bound of docs/design/protocol.md."""
    parameter_count = 0
    for sensor, encoder in definition["encoders"].items():
        if installation.module_directory and "factory" in installation.model["encoders"].get(sensor, {}):
            parameter_count += count_parameters(encoder, definition["embedding_size"], installation.module_directory)
        else:
            sizes = [math.prod(encoder["input_shape"]), *HIDDEN_SIZES, definition["embedding_size"]]
            parameter_count += sum((inputs + 1) * outputs for inputs, outputs in itertools.pairwise(sizes))
    transfer_rounds = 2 * 0.7 * parameter_count / (0.4 * definition["budget_bytes"])
    return 2 + 6 + 4 + transfer_rounds + 3 * installation.diameter_hops * 0.15 / definition["round_seconds"]


def do_holders_agree(targets: Collection[Target], heal_time: float, min_status_time: float) -> bool:
    """Return whether each sensor's holders serve one entry and train from one, both new since `heal_time`.

    `check_reconvergence` counts no earlier entry, so a fault that followed such an agreement would fail the heal.
    """
    hashes = defaultdict(set)
    for target in targets:
        if (status := target.last_status).get("time", 0) < min_status_time:
            return False
        for (sensor, encoder), field in itertools.product(status["reply"]["encoders"].items(), ENTRY_HASH_FIELDS):
            if not encoder["is_in_sync"] or target.first_entry_times[sensor, field, encoder[field]] < heal_time:
                return False
            hashes[sensor, field].add(encoder[field])
    return all(len(sensor_hashes) == 1 for sensor_hashes in hashes.values())


class Schedule:
    def __init__(self, fleet: Fleet, seed: int) -> None:
        self._fleet, self._generator = fleet, random.Random(seed)
        self._bound_seconds = compute_bound_rounds(fleet.definition, fleet.installation) * fleet.round_seconds
        self._exporter = ThreadPoolExecutor(1)
        self._exports: list[tuple[list[Path], float, Future[list[int]]]] = []
        # The first node is the busiest. Its disk is never replaced, so all of its acknowledgements must hold.
        self.node_order = self._generator.sample(list(fleet.targets), len(fleet.targets))
        self._busiest_id, self._restored_id, self._wiped_id, self._damaged_id = (2 * self.node_order)[:4]

    def apply_faults(self) -> None:
        fleet = self._fleet
        self._wait_for_agreement("boot")
        backup = self._back_up_node(self._restored_id, "backup")
        self._wait_for_agreement("backup")
        self._partition_fleet()
        self._block_one_direction()
        self._kill_nodes()
        self._replace_disk("restore", self._restored_id, *backup)
        self._replace_disk("wipe", self._wiped_id)
        self._wipe_pair()
        self._stop_majority()
        self._damage_disks()
        self._wait_for_agreement("damage", is_full_bound=True)
        self._export_all_nodes("last")
        probe = HttpProbe(fleet.recorder, fleet.targets[FULL_NODE_ID])
        probe.send_all_framings()
        probe.send_pipelines()
        probe.send_malformed_messages()
        operations.probe_revocation(fleet)

    def probe_stopped_nodes(self) -> None:
        """Evaluate the exports, and start copies of single nodes under other conditions."""
        fleet = self._fleet
        for directories, copy_time, future in self._exports:
            for directory, round_number in zip(directories, future.result(), strict=True):
                record_export(fleet.recorder, fleet.targets, directory, round_number, copy_time)
        isolated.probe_http_with_token(fleet, FULL_NODE_ID)
        isolated.probe_wrong_clocks(fleet, FULL_NODE_ID)
        operations.probe_sample_corrections(fleet, FULL_NODE_ID)
        reconfiguration.probe_sensor_changes(fleet)
        reconfiguration.probe_model_changes(fleet, fleet.directory / "copies" / "last" / FULL_NODE_ID / "model.pt2")
        full_disk.probe_full_disk_starts(fleet, FULL_NODE_ID)

    def _back_up_node(self, node_id: str, copy_name: str) -> tuple[Path, float]:
        self._fleet.stop_nodes(signal.SIGTERM, node_id)
        backup = self._fleet.copy_node(node_id, copy_name), time.time()
        self._fleet.start_nodes(node_id)
        return backup

    def _partition_fleet(self) -> None:
        """Cut one bridge, and kill a node during the cut. After the heal, send bad input until the bound."""
        fleet, generator = self._fleet, self._generator
        link = (generator.choice(["west-roof", "east-roof"]), "relay")
        start_time = self._block_links("partition", link, link[::-1])
        self._sleep_rounds(2)
        self._restart_nodes(generator.choice(["west-pole", "west-bus", "east-pole", "east-bus"]))
        self._sleep_rounds(max(0, 12 - (time.time() - start_time) / fleet.round_seconds))
        # The receiver has never seen these datagrams, so only their age or their tag can disqualify them.
        stale_time = time.time() - (fleet.definition["max_stale_rounds"] + 1) * fleet.round_seconds
        stale = fleet.proxy.get_captured_datagrams(link, False, start_time, stale_time)
        probes.inject_datagrams(fleet, link, "stale", stale)
        fresh = fleet.proxy.get_captured_datagrams(link, False, time.time() - 2 * fleet.round_seconds, time.time())
        altered = [probes.flip_bit(data, generator.randrange(8 * len(data))) for data in fresh * 20]
        probes.inject_datagrams(fleet, link, "altered", altered)
        deadline = self._block_links("heal") + self._bound_seconds
        fleet.recorder.write_record("heal", name="partition", deadline=deadline)
        # This sender has restarted, so its oldest datagrams are from an earlier process.
        replayed_link = generator.choice([link for link in fleet.links if link[0] == self._restored_id])
        probes.inject_bad_datagrams(fleet, replayed_link, generator)
        probes.send_bad_requests(fleet.recorder, fleet.targets["west-roof"])
        probes.start_second_process(fleet, self._busiest_id)
        time.sleep(max(0, deadline - time.time()))
        self._export_all_nodes("partition")

    def _block_one_direction(self) -> None:
        """Make a bridge one-way, and pause the camera's sequencer meanwhile."""
        link = [self._generator.choice(["west-roof", "east-roof"]), "relay"]
        self._generator.shuffle(link)
        self._block_links("one_way", (link[0], link[1]))
        self._sleep_rounds(2)
        sequencer_id = self._get_sequencer("camera")
        self._fleet.pause_nodes(sequencer_id)
        self._sleep_rounds(7)
        self._fleet.resume_nodes(sequencer_id)
        self._sleep_rounds(2)
        self._block_links("heal")
        self._wait_for_agreement("one_way")

    def _kill_nodes(self) -> None:
        """Kill a sequencer, then the busiest node just after a change of its peers, then all nodes at once."""
        fleet, target = self._fleet, self._fleet.targets[self._busiest_id]
        self._restart_nodes(self._get_sequencer("radar"))
        self._sleep_rounds(2)
        original = send_request(target, "GET", "/v1/peers")["reply"]
        changed = {"peers": original["peers"][1:]}
        put_status = send_request(target, "PUT", "/v1/peers", json.dumps(changed).encode())["status"]
        self._restart_nodes(target.node_id)
        operation = send_request(target, "GET", "/v1/peers")
        fleet.recorder.write_record("peers", put_status=put_status, expected=changed, **operation)
        send_request(target, "PUT", "/v1/peers", json.dumps(original).encode())
        self._sleep_rounds(3)
        self._restart_nodes(*NODE_IDS)
        self._wait_for_agreement("kill")

    def _replace_disk(self, name: str, node_id: str, backup: Path | None = None, backup_time: float = 0.0) -> None:
        self._sleep_rounds(1)
        self._restart_on_other_disk(node_id, backup, backup_time)
        self._wait_for_agreement(name)

    def _restart_on_other_disk(self, node_id: str, backup: Path | None = None, backup_time: float = 0.0) -> None:
        self._fleet.stop_nodes(signal.SIGKILL, node_id)
        self._fleet.replace_disk(node_id, backup, backup_time)
        self._fleet.start_nodes(node_id)

    def _wipe_pair(self) -> None:
        """Wipe two neighbours at once. One of them reaches the rest only through the other, until the heal."""
        fleet = self._fleet
        side = "east" if self._busiest_id.startswith("west") else "west"
        roof_id, pole_id, bus_id = (f"{side}-{kind}" for kind in ("roof", "pole", "bus"))
        self._block_links("partition", (pole_id, bus_id), (bus_id, pole_id))
        fleet.stop_nodes(signal.SIGKILL, roof_id, pole_id)
        for node_id in (roof_id, pole_id):
            fleet.replace_disk(node_id)
        fleet.start_nodes(roof_id, pole_id)
        self._sleep_rounds(6)
        self._block_links("heal")
        self._wait_for_agreement("wipe_pair")

    def _stop_majority(self) -> None:
        """Let one node train alone for OUTAGE_ROUNDS, so that all others return with outdated disks."""
        stopped_ids = self._generator.sample(NODE_IDS, len(NODE_IDS) - 1)
        self._fleet.stop_nodes(signal.SIGKILL, *stopped_ids)
        self._sleep_rounds(OUTAGE_ROUNDS)
        self._fleet.start_nodes(*stopped_ids)
        self._wait_for_agreement("outage")

    def _damage_disks(self) -> None:
        """Fill one disk and damage another. The damaged node then gets the documented remedy, an empty directory."""
        fleet = self._fleet
        fleet.fill_disk(self._busiest_id)
        self._sleep_rounds(1)
        fleet.stop_nodes(signal.SIGKILL, self._damaged_id)
        for damage_kind in probes.DAMAGE_KINDS:
            probes.start_on_damaged_copy(fleet, self._damaged_id, damage_kind)
        fleet.free_disk(self._busiest_id)
        fleet.replace_disk(self._damaged_id)
        fleet.start_nodes(self._damaged_id)

    def _export_all_nodes(self, name: str) -> None:
        """Copy all disks as the round ends, when reports measure disagreement, and export them in the background."""
        time.sleep((self._fleet.definition["epoch_unix_seconds"] - time.time()) % self._fleet.round_seconds)
        self._fleet.pause_nodes(*NODE_IDS)
        copy_time = time.time()
        time.sleep(0.1)  # SIGSTOP is asynchronous.
        directories = [self._fleet.copy_node(node_id, name) for node_id in NODE_IDS]
        self._fleet.resume_nodes(*NODE_IDS)
        self._exports.append((directories, copy_time, self._exporter.submit(export_models, directories)))
        self._sleep_rounds(1)

    def _restart_nodes(self, *node_ids: str) -> None:
        self._fleet.stop_nodes(signal.SIGKILL, *node_ids)
        self._fleet.start_nodes(*node_ids)

    def _block_links(self, name: str, *links: tuple[str, str]) -> float:
        self._fleet.proxy.blocked_links = frozenset(links)
        self._fleet.recorder.write_record("network", name=name, blocked_links=links)
        return time.time()

    def _get_sequencer(self, sensor: str) -> str:
        return self._fleet.targets["west-roof"].last_status["reply"]["encoders"][sensor]["sequencer"] or "west-roof"

    def _sleep_rounds(self, round_count: float) -> None:
        """Sleep up to one round more than `round_count`, so that the next fault hits a random phase of a round."""
        time.sleep((round_count + self._generator.random()) * self._fleet.round_seconds)

    def _wait_for_agreement(self, name: str, is_full_bound: bool = False) -> None:
        """Record a heal, and apply no fault until the holders agree on a new entry, or until the bound."""
        fleet, heal_time = self._fleet, time.time()
        deadline = heal_time + self._bound_seconds
        fleet.recorder.write_record("heal", name=name, time=heal_time, deadline=deadline)
        print(f"Waiting for agreement after: {name}", flush=True)
        self._sleep_rounds(3)

        def has_converged() -> bool:
            return do_holders_agree(fleet.targets.values(), heal_time, time.time() - fleet.round_seconds)

        wait_until(lambda: not is_full_bound and has_converged(), deadline - time.time())


def run_schedule(
    schedule_type: type[Schedule],
    mode: str,
    installation: Installation,
    output_directory: Path,
    seed: int,
    round_seconds: float,
) -> None:
    """Deploy the fleet in `output_directory`, and record its history under the fault schedule."""
    recorder, directory = Recorder(output_directory), output_directory / "fleet"
    if installation.module_directory:
        ENVIRONMENT["PYTHONPATH"] = str(installation.module_directory)
    ports = dict(zip(installation.inventory, find_free_ports(len(installation.inventory)), strict=True))
    addresses = {node_id: f"{LOOPBACK_HOST}:{port}" for node_id, port in ports.items()}
    enroll_fleet(directory, installation, addresses, round_seconds)
    fleet = Fleet(directory, recorder, installation, ports, seed, mode)
    schedule = schedule_type(fleet, seed)
    fleet.install_proxy(ports, seed)
    record_schedule(schedule, fleet)


def record_schedule(schedule: Schedule, fleet: Fleet) -> None:
    """Run the nodes of `fleet` and their clients until `schedule` ends."""
    recorder = fleet.recorder
    try:
        for target in fleet.targets.values():
            if not target.acknowledged_batches:
                fleet.ingest_initial_batch(target)
        workload = Workload([fleet.targets[node_id] for node_id in schedule.node_order], recorder, fleet.round_seconds)
        try:
            fleet.start_nodes(*fleet.targets)
            schedule.apply_faults()
        finally:
            workload.stop_clients()
        fleet.stop_nodes(signal.SIGTERM, *fleet.targets)
        for target in fleet.targets.values():
            record_resumed_rounds(recorder, target)
        schedule.probe_stopped_nodes()
    finally:
        fleet.release_resources()
        recorder.sync_file()
