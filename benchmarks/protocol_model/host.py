"""A simulated machine that runs only the production `LogEngine` and `Outbox`, on `numerics.py`.

Datagrams have their real sizes, but are not encrypted. Readiness reports and projections are padding. Clocks are exact,
and a link is up if each end has recently heard the other. Times are in rounds.
"""

import heapq
import random
from dataclasses import replace
from enum import Enum
from functools import cache, partial
from math import ceil, floor, inf
from types import SimpleNamespace

import msgspec

from benchmarks.protocol_model.numerics import ONE
from sheafmesh.mesh import wire
from sheafmesh.mesh.budget import Priority
from sheafmesh.mesh.outbox import Item, Outbox
from sheafmesh.mesh.paths import LINK_TIMEOUT_ROUNDS
from sheafmesh.mesh.wire import FrameType
from sheafmesh.model.state import EncoderUpdate
from sheafmesh.node.definition import compute_log_digests, get_layouts, get_log_ids
from sheafmesh.node.learner import SHEAF_BUDGET_SHARE
from sheafmesh.sync.engine import SyncContext
from sheafmesh.sync.log.engine import LogEngine
from sheafmesh.sync.log.messages import Chunk, decode_messages
from sheafmesh.testbed.seeding import derive_seed
from sheafmesh.testbed.simulator.simulation import Datagram

# The mean size in `city-1000`.
READINESS_FRAME = (FrameType.READINESS, bytes(84))
encode_datagram = msgspec.msgpack.Encoder().encode
decode_datagram = msgspec.msgpack.Decoder(tuple[str, bool, list[bytes]]).decode


@cache
def describe_logs(deployment):
    return get_layouts(deployment.fleet), get_log_ids(compute_log_digests(deployment.fleet))


def create_projection(budget_bytes, link_count):
    """Return a payload with which the links take the sheaf's whole budget."""
    return bytes(min(600, int(SHEAF_BUDGET_SHARE * budget_bytes) // max(1, link_count) - wire.DATAGRAM_OVERHEAD_BYTES))


def count_traffic(frames, byte_count, traffic):
    """Add a datagram of `byte_count` bytes to a node's `traffic`, whose keys are a unit and a kind of message."""
    traffic["sent", "datagram"] += 1
    traffic["bytes", "datagram"] += wire.IP_UDP_HEADER_BYTES + byte_count
    for frame_type, payload in frames:
        messages = decode_messages(payload) if frame_type is FrameType.SYNC else [frame_type]
        for message in messages:
            kind = message.key[0] if isinstance(message, Chunk) else message
            name = (kind.name if isinstance(kind, Enum) else type(kind).__name__).lower()
            traffic["sent", name] += 1
            traffic["bytes", name] += len(payload) // len(messages)
            traffic["bytes", "datagram"] -= len(payload) // len(messages)


class EngineHost:
    """Stands in for the simulator's `Host`, and implements `SyncPort`. It supports restarts, wipes and moves."""

    counts_messages = False

    def __init__(self, simulation, index):
        self._simulation, self._deployment = simulation, simulation.deployment
        self.index, self.id = index, simulation.deployment.node_ids[index]
        self._rng = random.Random(derive_seed(self._deployment.scenario.seed, "host", index))
        self.engine, self._records, self._marks, self._up_times = None, {}, {}, {}
        self._node = self._deployment.city.nodes[index]
        self._min_job_rounds = self._deployment.draw_min_job_rounds(index)

    def start_process(self):
        if self.engine:
            return
        time = self._simulation.time
        # The number of peers enters the odds of the first election.
        config = self._deployment.build_node_config(self.index, self._deployment.build_peers(self.index, time, str))
        layouts, log_ids = describe_logs(self._deployment)
        self._outbox = Outbox(config.fleet.budget_bytes, 1.0, config.uplink_kbps * config.fleet.round_seconds)
        self._heard_times, self._up_times, self._projection_fraction = {}, {}, 1.0
        self._silence_end_time = self._hello_time = time + 1
        self._next_round, self._finish_time, self._timer, self._get_update_plan = None, inf, inf, None
        self.update_peers()
        weights, seed = dict.fromkeys(config.sensors, ONE), self._rng.getrandbits(63)
        context = SyncContext(config, layouts, weights, dict(self._records), seed, self, seed, log_ids)
        self.engine = LogEngine(context, time)
        self.engine.restore_exposure_totals({}, False)  # No readiness report would verify the privacy accounts.
        self._run_due_work(time)

    def kill_process(self, loses_unsynced_writes=False):
        self.engine = None

    def replace_disk(self):
        self.engine, self._records, self._marks = None, {}, {}

    def update_peers(self):
        neighbors = self._deployment.city.get_neighbors(self.index, self._simulation.time)
        self._peers = {self._deployment.node_ids[index]: index for index in neighbors}
        self._up_times = {peer_id: time for peer_id, time in self._up_times.items() if peer_id in self._peers}

    def supply_requests(self, round_number):
        pass

    def supply_samples(self):
        pass

    def get_status(self):
        return self.engine and SimpleNamespace(encoders=self.engine.get_status())

    def receive_datagram(self, data, source_address):
        peer_id, is_acknowledging, payloads = decode_datagram(data)
        if not self.engine or peer_id not in self._peers:
            return
        time = self._simulation.time
        min_time, is_exchanging = time - LINK_TIMEOUT_ROUNDS, time >= self._silence_end_time
        old_state = self._heard_times.get(peer_id, -inf) > min_time, self._up_times.get(peer_id, -inf) > min_time
        self._heard_times[peer_id], self._up_times[peer_id] = time, time if is_acknowledging else -inf
        if is_exchanging:
            for payload in payloads:
                self.engine.receive_payload(peer_id, payload, time)
            if old_state != (True, is_acknowledging):
                self._queue_hello(peer_id, time)
            self._run_due_work(time)

    def has_peers(self):
        return True

    def count_peers(self):
        return len(self._peers)

    def get_live_peers(self):
        min_time = self._simulation.time - LINK_TIMEOUT_ROUNDS
        return [peer_id for peer_id, time in self._up_times.items() if time > min_time]

    def send_payload(self, peer_id, payload, priority, expiry_time):
        if self._simulation.time >= self._silence_end_time and peer_id in self._peers:
            self._outbox.enqueue_item(Item(peer_id, ((FrameType.SYNC, payload),), expiry_time), priority)

    def get_send_time(self, priority, payload_bytes, spare_bytes=0):
        return self._outbox.get_send_time(
            priority, payload_bytes, self._simulation.time, is_log_traffic=True, spare_bytes=spare_bytes
        )

    def get_free_bytes(self, priority):
        return self._outbox.get_free_bytes(priority, self._simulation.time)

    def set_projection_fraction(self, fraction):
        self._projection_fraction = fraction

    def admit_update(self, peer_id, stream, update_round):
        min_round = floor(self._simulation.time) - self._deployment.fleet.max_stale_rounds
        if is_admitted := update_round >= max(min_round, self._marks.get((peer_id, stream), -1) + 1):
            self._marks[peer_id, stream] = update_round
        return is_admitted

    def count_event(self, name):
        self._simulation.observer.counts[name] += 1

    def _handle_timer(self):
        if self.engine and (time := self._simulation.time) >= self._timer:
            self._timer = inf
            if time >= self.engine.get_timer():
                self.engine.handle_timer(time)
            self._run_due_work(time)

    def _run_due_work(self, time):
        if time >= self._finish_time:
            (self._finish_update_job if self._get_update_plan else self._finish_round)(time)
        if (job_time := self._finish_time) == inf:
            job_time = -inf if self._next_round is None else self._next_round
            if time >= job_time > -inf:
                job_time = self.engine.get_training_time(job_time)
            if time >= job_time:
                self._compute_weights, self._next_round = self.engine.start_training(time), max(0, floor(time)) + 1
                job_time = self._start_job(time)
            elif get_plan := self.engine.start_update_job(max(self._next_round, floor(time)), time):
                self._get_update_plan, job_time = get_plan, self._start_job(time)
        if time >= self._hello_time:
            self._hello_time = floor(time - 0.25) + 1.5
            for peer_id in self._peers:
                self._queue_hello(peer_id, time)
        while self._outbox.take_datagrams(time, self._transmit_frames):
            pass
        if (timer := min(job_time, self._hello_time, self._outbox.timer, self.engine.get_timer())) < self._timer:
            self._timer = timer
            self._simulation.schedule_call(max(time, timer), self.index, self._handle_timer)

    def _start_job(self, time):
        finish_time = self._simulation.timing.draw_job_times(time, self._rng)[1]
        self._finish_time = max(finish_time, time + self._min_job_rounds)
        return self._finish_time

    def _finish_update_job(self, time):
        plan, self._get_update_plan, self._finish_time = self._get_update_plan(), None, inf
        updates = {sensor: replace(update, delta=ONE) for sensor, update in plan.last_updates.items()} if plan else {}
        self.engine.finish_update_job(updates, time)
        self.count_event("update_jobs")

    def _finish_round(self, time):
        self._finish_time = inf
        label_count = self._node.initial_sample_count + int(self._node.group.sample_rate_per_round * time)
        update = EncoderUpdate(ONE, max(1, label_count))
        self.engine.finish_training(dict.fromkeys(self._compute_weights(), update), time)
        for key, value in self.engine.take_records().items():
            self._records.pop(key, None)
            if value is not None:
                self._records[key] = value
        self.engine.confirm_records()
        payload = bytes(wire.SHEAF_ROUND_BYTES) + create_projection(
            self._deployment.fleet.budget_bytes, len(self._peers)
        )
        peer_ids = self.get_live_peers()
        for peer_id in peer_ids[: ceil(self._projection_fraction * len(peer_ids))]:
            self._outbox.enqueue_item(Item(peer_id, ((FrameType.SHEAF, payload),), time + 0.8), Priority.SHEAF)

    def _queue_hello(self, peer_id, time):
        frames = [READINESS_FRAME] * (self._up_times.get(peer_id, -inf) > time - LINK_TIMEOUT_ROUNDS)
        if peer_id in self._heard_times and (beacon := self.engine.get_beacon(peer_id)):
            frames.append((FrameType.SYNC, beacon))
        needs_introduction = self._heard_times.get(peer_id, -inf) < time - LINK_TIMEOUT_ROUNDS
        self._outbox.enqueue_item(Item(peer_id, frames, time + 1, needs_introduction), Priority.CONTROL)

    def _transmit_frames(self, peer_id, frames, has_introduction):
        if (receiver := self._peers.get(peer_id)) is None:
            return None
        simulation, time = self._simulation, self._simulation.time
        byte_count, payloads = wire.ENVELOPE_BYTES + wire.INTRODUCTION_BYTES * has_introduction, []
        for frame_type, payload in frames:
            byte_count += wire.FRAME_HEADER_BYTES + len(payload)
            if frame_type is FrameType.SYNC:
                payloads.append(payload)
        sealed = range(byte_count)  # Callers use only its length.
        simulation.observer.observe_datagram(self.index, receiver, sealed, time, True)
        if self.counts_messages:
            count_traffic(frames, byte_count, simulation.observer.node_traffic[self.index])
        is_acknowledging = self._heard_times.get(peer_id, -inf) > time - LINK_TIMEOUT_ROUNDS
        data = encode_datagram((self.id, is_acknowledging, payloads))
        for arrival_time in simulation.links.transmit_datagram(self.index, receiver, byte_count, time):
            datagram = arrival_time, self.index, simulation._take_sequence(self.index), receiver, data
            if receiver in simulation.hosts:
                heapq.heappush(
                    simulation._queue, (*datagram[:3], partial(simulation.hosts[receiver].receive_datagram, data, None))
                )
            else:
                simulation.outgoing.append(Datagram(*datagram))
        return sealed, ""
