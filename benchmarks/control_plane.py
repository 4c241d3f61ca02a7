"""Times a manifest, a weights file, the fleet's summary and a node's history on a scenario's topology and links.

The product's state machines run on the testbed's link model, with its outages, loss, latency, uplinks and moving buses.
Nodes do not train or restart, datagrams are not encrypted, and a link is up if both ends heard a hello recently.

    python -m benchmarks.control_plane scenarios/city-12000.toml summary
"""

import argparse
import heapq
import json
import random
from collections import Counter
from itertools import count
from math import inf
from pathlib import Path

import numpy as np

from sheafmesh.control.distribution import ManifestDistributor
from sheafmesh.control.figures import SECTIONS, summarize_results
from sheafmesh.control.fragments import compute_max_message_bytes
from sheafmesh.control.history_queries import HistoryQueries
from sheafmesh.control.manifest import FleetManifest, FleetRevision, sign_manifest
from sheafmesh.control.node_states import encode_state
from sheafmesh.control.plane import URGENT_BUDGET_FRACTION
from sheafmesh.control.port import Lane
from sheafmesh.control.summary import FleetSummary, RankedNode
from sheafmesh.control.survey import Survey, compute_interval_rounds
from sheafmesh.history.pages import COLUMNS, Page, encode_page
from sheafmesh.mesh.blobs import encode_blocks
from sheafmesh.mesh.budget import Priority
from sheafmesh.mesh.identity import Authority
from sheafmesh.mesh.outbox import Item, Outbox
from sheafmesh.mesh.paths import LINK_TIMEOUT_ROUNDS
from sheafmesh.mesh.wire import ENVELOPE_BYTES, FRAME_HEADER_BYTES, PAYLOAD_OVERHEAD_BYTES, FrameType
from sheafmesh.testbed.city import City
from sheafmesh.testbed.links import LinkModel
from sheafmesh.testbed.scenario import load_scenario

AUTHORITY = Authority(bytes(32))
WARM_UP_ROUNDS = 3
FILE_KBPS = 100
FIGURE_SCALES = {"score": 100, "power_loss_db": 3, "beam_set_size": 20, "coverage": 100, "measured_beam_count": 30}


class SharedStore:
    """All nodes' blocks are equal, so a node keeps only their indices."""

    def __init__(self, blocks):
        self._blocks, self.block_counts = blocks, Counter()

    def read_block(self, blob_id, index):
        return self._blocks[blob_id, index] if index < self.block_counts[blob_id] else b""

    def write_block(self, blob_id, index, block):
        self._blocks.setdefault((blob_id, index), block)
        self.block_counts[blob_id] = max(self.block_counts[blob_id], index + 1)


class Member:
    """One node. Its file traffic has the product's outbox, and times are in rounds."""

    def __init__(self, mesh, index):
        self.mesh, self.index, self.timer, self.heard_times = mesh, index, inf, {}
        self.store = SharedStore(mesh.blocks)
        limits = mesh.max_message_bytes, compute_interval_rounds(mesh.city.scenario.budget_bytes)
        self.survey = Survey(str(index), self, self.summarize_node, lambda: mesh.time, -inf, *limits)
        self.history = HistoryQueries(str(index), self, lambda: mesh.time, mesh.max_message_bytes)
        self.history.store = self
        round_seconds = mesh.city.scenario.round_seconds
        pace_kbps = min(1.5 * FILE_KBPS, mesh.city.nodes[index].uplink_kbps / 2) * round_seconds
        budget_bytes = int(FILE_KBPS * 125 * round_seconds)
        self.file_outbox = Outbox(budget_bytes, 1.0, pace_kbps)
        self.distributor = ManifestDistributor(AUTHORITY.public_key, self, self.store, budget_bytes)

    def summarize_node(self):
        rng = random.Random(self.index)
        score, encoders = rng.randrange(40, 100), rng.sample(["camera 1f3a9c02", "lidar 77be10d4", "radar 0c55e9ab"], 2)
        counts = dict.fromkeys(encoders, 1)
        node = self.mesh.city.nodes[self.index]
        reason = f"it has only {rng.randrange(100)} labels; the mesh adds {rng.randrange(30)} points" * (score < 80)
        worst = (RankedNode(14, score, node.id, "", reason),)
        points, bins = dict.fromkeys(encoders, score), {str(score // 10): 1}
        results = {
            section: {
                figure: {"mean": rng.uniform(0, scale), "margin": rng.uniform(0, scale / 3)}
                for figure, scale in FIGURE_SCALES.items()
                if section == "served" or figure != "measured_beam_count"
            }
            for section in SECTIONS
        }
        nodes = summarize_results(True, results)
        sets = {"groups": {node.group.name: nodes}, "areas": {node.area: nodes}}
        sets["node_states"] = encode_state(node.id, 14, score, rng.randrange(30))
        return FleetSummary(1, {"healthy": 1}, {"0.6.0": 1}, {"3": 1}, counts, counts, points, bins, worst, **sets)

    def read_encoded_page(self, since, until, max_bytes):
        """A day's page, of the usual size."""
        rng = random.Random(self.index)
        columns = [[rng.randrange(1000) for _ in range(96)] for _ in COLUMNS]
        return encode_page(Page(15, since, tuple(range(96)), columns))

    def get_live_peers(self):
        members, oldest = self.mesh.members, self.mesh.time - LINK_TIMEOUT_ROUNDS
        heard = (peer for peer, time in self.heard_times.items() if time > oldest)
        return [str(peer) for peer in heard if members[peer].heard_times.get(self.index, -inf) > oldest]

    def send_payload(self, peer_id, frame_type, payload, lane=Lane.URGENT):
        if lane is Lane.FILES:
            self.file_outbox.enqueue_item(Item(peer_id, [(frame_type, payload)], self.mesh.time + 1), Priority.BULK)
        else:
            self.mesh.transmit_frames(self.index, int(peer_id), [(frame_type, payload)])

    def get_send_time(self, lane, payload_bytes):
        is_paced = lane is Lane.FILES
        return self.file_outbox.get_send_time(Priority.BULK, payload_bytes, self.mesh.time) if is_paced else -inf

    def receive_frames(self, sender, frames):
        self.heard_times[sender] = self.mesh.time
        for frame_type, payload in frames:
            handlers = {
                FrameType.SURVEY: self.survey,
                FrameType.MANIFEST: self.distributor,
                FrameType.HISTORY: self.history,
            }
            handlers.get(frame_type, self.distributor.transfer).receive_payload(str(sender), payload, self.mesh.time)

    def run_due_work(self):
        time, transfer = self.mesh.time, self.distributor.transfer
        machines = self.survey, self.history, self.distributor, transfer
        for machine in machines:
            if time >= machine.timer:
                machine.handle_timer(time)
        self.file_outbox.take_datagrams(time, self._seal_frames)
        timer = max(time + 1e-5, min(self.file_outbox.timer, *(machine.timer for machine in machines)))
        if timer < self.timer or self.timer <= time:
            self.timer = timer
            self.mesh.schedule_event(timer, self.index)

    def _seal_frames(self, peer_id, frames, _):
        return bytes(self.mesh.transmit_frames(self.index, int(peer_id), frames)), ""


class Mesh:
    def __init__(self, city):
        self.city, self.links, self.time, self.blocks = city, LinkModel(city), 0.0, {}
        self.max_message_bytes = compute_max_message_bytes(int(URGENT_BUDGET_FRACTION * city.scenario.budget_bytes))
        self.members = [Member(self, index) for index in range(len(city.nodes))]
        self.sent_bytes = np.zeros(len(self.members))
        self._events, self._sequence, self._hello_time = [], count(), 0.5

    def schedule_event(self, time, index, message=None):
        if time < inf:
            heapq.heappush(self._events, (time, next(self._sequence), index, message))

    def transmit_frames(self, sender, receiver, frames, is_hello=False):
        """A hello is sent anyway, so only its frames count."""
        frame_bytes = sum(FRAME_HEADER_BYTES + len(payload) for _, payload in frames)
        self.sent_bytes[sender] += frame_bytes + (0 if is_hello else PAYLOAD_OVERHEAD_BYTES - FRAME_HEADER_BYTES)
        for time in self.links.transmit_datagram(sender, receiver, ENVELOPE_BYTES + frame_bytes, self.time):
            self.schedule_event(time, receiver, (sender, frames))
        return ENVELOPE_BYTES + frame_bytes

    def run_until(self, end_time):
        while (time := min(self._hello_time, self._events[0][0] if self._events else inf)) <= end_time:
            self.time = time
            if time == self._hello_time:
                self._send_hellos()
                continue
            _, _, index, message = heapq.heappop(self._events)
            if message:
                self.members[index].receive_frames(*message)
            if message or time == self.members[index].timer:
                self.members[index].run_due_work()
        self.time = end_time

    def _send_hellos(self):
        self._hello_time += 1
        for member in self.members:
            frames = [(FrameType.MANIFEST, member.distributor.encode_version())] * bool(member.distributor.manifest)
            for peer in self.city.get_neighbors(member.index, self.time):
                self.transmit_frames(member.index, peer, frames, True)


def measure_summaries(mesh, rng, round_count):
    """A watcher polls one node. Each result counts when it first appears."""
    member, results = rng.choice(mesh.members), {}
    for step in range(10 * round_count):
        member.survey.request_summary(mesh.time)
        member.run_due_work()
        mesh.run_until(WARM_UP_ROUNDS + (step + 1) / 10)
        if result := member.survey.result:
            row = results.setdefault(result.start_time, {"first_count": result.summary.node_count})
            row.setdefault("rounds", round(mesh.time - result.start_time, 1))
            row.update(last_count=result.summary.node_count, max_age_rounds=round(mesh.time - result.start_time, 1))
    shares = mesh.sent_bytes / round_count / mesh.city.scenario.budget_bytes
    return {"waves": list(results.values()), "mean_budget_share": shares.mean(), "max_budget_share": shares.max()}


def measure_histories(mesh, rng, request_count):
    """Each request is between two random nodes, and follows the end of the last. Null is a timeout."""
    durations = []
    for _ in range(request_count):
        origin, target = rng.sample(mesh.members, 2)
        request = origin.history.start_request(str(target.index), 0, 1, mesh.time)
        origin.run_due_work()
        while request.page is None and mesh.time < request.deadline:
            mesh.run_until(mesh.time + 0.1)
        durations.append(request.page and round(mesh.time - request.start_time, 1))
    return {"rounds": durations, "mean_bytes_per_request": round(mesh.sent_bytes.mean() / request_count)}


def measure_spread(mesh, rng, round_count, manifest_bytes, file_bytes):
    """Return the rounds until 99% and all nodes have the manifest, or with `file_bytes` its file.

    `prefix_rounds` has the rounds until 99% have each further tenth of the file.
    """
    member, (info, blocks) = rng.choice(mesh.members), encode_blocks(rng.randbytes(file_bytes))
    for index, block in enumerate(blocks):
        member.store.write_block(info.id, index, block)
    revision = FleetRevision(
        table={"": rng.randbytes(manifest_bytes)}, logs={}, files={"camera": info} if file_bytes else {}
    )
    member.distributor.add_manifest(sign_manifest(FleetManifest(stable=revision), 1, AUTHORITY), mesh.time)
    member.run_due_work()
    waiting, rounds, prefix_rounds = list(mesh.members), {}, {}
    while waiting and mesh.time < WARM_UP_ROUNDS + round_count:
        mesh.run_until(mesh.time + (1 if file_bytes else 0.1))
        waiting = [
            item
            for item in waiting
            if not item.distributor.manifest
            or (file_bytes and not item.distributor.transfer.get_blob(info).is_complete)
        ]
        if file_bytes and len(waiting) > len(mesh.members) / 100:
            counts = sorted(item.store.block_counts[info.id] for item in waiting)
            tenth_count = 10 * counts[len(mesh.members) // 100] // info.block_count
            prefix_rounds.setdefault(tenth_count, round(mesh.time - WARM_UP_ROUNDS))
        for name, limit in (("99%", len(mesh.members) / 100), ("all", 0)):
            if len(waiting) <= limit:
                rounds.setdefault(name, round(mesh.time - WARM_UP_ROUNDS, 1))
    return {
        "rounds": rounds,
        "prefix_rounds": prefix_rounds,
        "missing_count": len(waiting),
        "mean_sent_bytes": round(mesh.sent_bytes.mean()),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("measurement", choices=["summary", "history", "manifest"])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--round-count", type=int, default=20)
    parser.add_argument("--request-count", type=int, default=20)
    parser.add_argument("--manifest-bytes", type=int, default=700)
    parser.add_argument("--file-bytes", type=int, default=0)
    options = parser.parse_args()
    mesh, rng = Mesh(City(load_scenario(options.scenario, options.seed))), random.Random(options.seed)
    mesh.run_until(WARM_UP_ROUNDS)
    if options.measurement == "summary":
        result = measure_summaries(mesh, rng, options.round_count)
    elif options.measurement == "history":
        result = measure_histories(mesh, rng, options.request_count)
    else:
        result = measure_spread(mesh, rng, options.round_count, options.manifest_bytes, options.file_bytes)
    print(json.dumps({"node_count": len(mesh.members), **result}))


if __name__ == "__main__":
    main()
