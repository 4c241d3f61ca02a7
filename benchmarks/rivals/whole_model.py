"""Time the exchange of whole float32 encoders with direct neighbours, on a scenario's emulated links.

Production nodes run in the simulator with `WholeModelEngine`, and the byte budget is lifted to the uplink's rate.

    python -m benchmarks.rivals.whole_model scenarios/large-model.toml
"""

import argparse
import math
import struct
from collections import defaultdict
from collections.abc import Iterable
from itertools import chain, islice, zip_longest
from pathlib import Path

import msgspec
import torch

from sheafmesh.mesh.budget import Priority
from sheafmesh.mesh.wire import MAX_PAYLOAD_BYTES
from sheafmesh.node.engines import ENGINES
from sheafmesh.sync.engine import SyncContext
from sheafmesh.sync.solo import SoloEngine
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.scenario import load_scenario
from sheafmesh.testbed.simulator.simulation import Simulation

CHUNK, REQUEST, BEACON = range(3)
HEADER = struct.Struct("!BBI")
RANGE = struct.Struct("!BIH")
CHUNK_BYTES = MAX_PAYLOAD_BYTES - HEADER.size
MAX_RANGE_COUNT = (MAX_PAYLOAD_BYTES - 1) // RANGE.size
SERVING_PHASE = 0.02


class WholeModelEngine(SoloEngine):
    """Fetches every peer's copy of each encoder that it holds, once. Receivers request the chunks that they lack."""

    def __init__(self, context: SyncContext, time: float) -> None:
        super().__init__(context, time)
        self.port, self.timer = context.port, time
        self.chunks_per_round = context.config.fleet.budget_bytes // CHUNK_BYTES
        sensors = sorted(context.layouts)
        self.data = {sensors.index(sensor): weights.tobytes() for sensor, weights in context.initial_weights.items()}
        self.missing: dict[str, dict[tuple[int, int], None]] = {}
        self.requests: dict[str, list[tuple[int, int]]] = {}
        self.finish_times: dict[str, float] = {}
        self.received_bytes: dict[str, int] = defaultdict(int)

    def get_beacon(self, peer_id: str) -> bytes:
        return bytes([BEACON, *self.data])

    def receive_payload(self, peer_id: str, payload: bytes, time: float) -> None:
        if payload[0] == CHUNK:
            missing, chunk = self.missing.get(peer_id, {}), HEADER.unpack_from(payload)[1:]
            if chunk in missing:
                del missing[chunk]
                self.received_bytes[peer_id] += len(payload) - HEADER.size
                if not missing:
                    self.finish_times[peer_id] = time
        elif payload[0] == REQUEST:
            ranges = RANGE.iter_unpack(payload[1:])
            self.requests[peer_id] = [(key, start + offset) for key, start, count in ranges for offset in range(count)]
        elif peer_id not in self.missing:
            counts = {key: math.ceil(len(self.data[key]) / CHUNK_BYTES) for key in payload[1:] if key in self.data}
            self.missing[peer_id] = {(key, index): None for key, count in counts.items() for index in range(count)}

    def get_timer(self) -> float:
        return self.timer

    def handle_timer(self, time: float) -> None:
        """Request at the start of each round, and serve the requests in its remainder."""
        round_number = math.floor(time)
        if time < round_number + SERVING_PHASE:
            self.timer = round_number + SERVING_PHASE
            for peer_id, missing in self.missing.items():
                self.port.send_payload(
                    peer_id, encode_request(missing, self.chunks_per_round), Priority.CONTROL, self.timer
                )
            return
        self.timer = round_number + 1
        requests, self.requests = self.requests, {}
        turns = zip_longest(*([(peer_id, *chunk) for chunk in chunks] for peer_id, chunks in requests.items()))
        for peer_id, key, index in islice(filter(None, chain.from_iterable(turns)), self.chunks_per_round):
            data = self.data[key][index * CHUNK_BYTES : (index + 1) * CHUNK_BYTES]
            self.port.send_payload(
                peer_id, HEADER.pack(CHUNK, key, index) + data, Priority.ENTRY, self.timer - SERVING_PHASE
            )

    def get_training_time(self, round_number: int) -> float:
        """Skip training, which does not affect the transfer."""
        return math.inf


def encode_request(missing: Iterable[tuple[int, int]], chunk_count: int) -> bytes:
    """Return the first `chunk_count` missing chunks as (sensor index, first index, count) ranges."""
    ranges: list[list[int]] = []
    for key, index in islice(missing, chunk_count):
        if ranges and (key, index) == (ranges[-1][0], ranges[-1][1] + ranges[-1][2]):
            ranges[-1][2] += 1
        else:
            ranges.append([key, index, 1])
    return bytes([REQUEST]) + b"".join(RANGE.pack(*fields) for fields in ranges[:MAX_RANGE_COUNT])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--seed", type=int, default=101)
    options = parser.parse_args()
    torch.set_num_threads(1)
    scenario = load_scenario(options.scenario, options.seed)
    uplink_kbps = max(group.uplink_kbps_range[1] for group in scenario.groups)
    budget_bytes = int(uplink_kbps * 1000 / 8 * scenario.round_seconds)
    lifted = msgspec.structs.replace(scenario, budget_bytes=budget_bytes, restart_rate_per_hour=0, round_count=1000)
    engines: dict[str, WholeModelEngine] = {}

    def create_engine(context: SyncContext, time: float) -> WholeModelEngine:
        return engines.setdefault(context.config.id, WholeModelEngine(context, time))

    create_engine.get_minimum_budget_bytes = WholeModelEngine.get_minimum_budget_bytes
    ENGINES["none"] = create_engine
    simulation = Simulation(Deployment(lifted, ["encoder.sync=none"]))
    simulation.run_until(10)
    while any(missing for engine in engines.values() for missing in engine.missing.values()):
        simulation.run_until(simulation.time + 1)

    print("| sender | neighbours | weight bytes | sent bytes | minutes | rounds at the scenario's budget |")
    print("| --- " * 6 + "|")
    for host in simulation.hosts.values():
        receivers = [engine for engine in engines.values() if host.id in engine.finish_times]
        weight_bytes = sum(engine.received_bytes[host.id] for engine in receivers)
        minutes = max((engine.finish_times[host.id] for engine in receivers), default=0) * scenario.round_seconds / 60
        sent_bytes = host.get_status().counters["sent_bytes"]
        print(f"| {host.id} | {len(receivers)} | {weight_bytes:,} | {sent_bytes:,} | {minutes:.1f} ", end="")
        print(f"| {sent_bytes / scenario.budget_bytes:.0f} |")


if __name__ == "__main__":
    main()
