"""The testbed as a client of one node: it supplies samples and peers, and observes status, disk and resources."""

import asyncio
import math
from contextlib import suppress

import aiohttp
import msgspec
import psutil

from sheafmesh.config import Peer
from sheafmesh.node.status import NodeStatus
from sheafmesh.runtime.client import encode_samples
from sheafmesh.storage.errors import StorageError
from sheafmesh.storage.files import sync_path
from sheafmesh.storage.reader import open_reader
from sheafmesh.storage.types import AppliedUpdate
from sheafmesh.testbed.cluster.recording import BackgroundRecorder
from sheafmesh.testbed.cluster.shard import Shard
from sheafmesh.testbed.record.recorder import Recorder
from sheafmesh.testbed.samples import describe_move
from sheafmesh.testbed.seeding import derive_rng

RETRY_INTERVAL_SECONDS = 0.1
MAX_SAMPLES_PER_REQUEST = 1000
MAX_SAMPLE_REQUEST_BYTES = 4 * 2**20
INSPECTION_INTERVAL_ROUNDS = 5

_STATUS_DECODER = msgspec.json.Decoder(NodeStatus)


class NodeAgent:
    """Its state spans the node's restarts. The `supply_` methods and `watch_node` run with each process."""

    def __init__(
        self, shard: Shard, index: int, proxy_port: int, session: aiohttp.ClientSession, recorder: BackgroundRecorder
    ) -> None:
        self._shard = shard
        self._index = index
        self._id = shard.deployment.node_ids[index]
        self._proxy_port = proxy_port
        self._session = session
        self._recorder = recorder
        self._next_sample_round = 0
        self._commit_index = 0
        # Exists from a wipe or a restore until the next inspection, also if the launcher is killed between them.
        self._replacement_marker = shard.get_node_directory(index) / "data-replaced"
        self.peers_changed = asyncio.Event()

    async def fetch_status(self) -> NodeStatus | None:
        """Return the node's status, or None if it does not answer."""
        body = await self._send_request("GET", "/v1/status")
        return None if body is None else _STATUS_DECODER.decode(body)

    async def wait_until_live(self) -> None:
        """Return once the node's HTTP API answers."""
        await self._send_until_accepted("GET", "/v2/health/live")

    async def supply_samples(self) -> None:
        """Send each round's samples when they arrive, and again until the node acknowledges them."""
        shard, samples = self._shard, self._shard.deployment.samples
        while (round_number := self._next_sample_round) < shard.deployment.scenario.round_count:
            if numbers := samples.get_sample_range(self._index, round_number):
                await shard.sleep_until(round_number or -math.inf)
                batch = samples.render_round_samples(self._index, round_number)
                row_bytes = sum(array[0].nbytes for array in (*batch.inputs.values(), *batch.labels.values()))
                row_count = min(max(MAX_SAMPLE_REQUEST_BYTES // row_bytes, 1), MAX_SAMPLES_PER_REQUEST)
                for start in range(0, len(numbers), row_count):
                    rows = slice(start, start + row_count)
                    body = encode_samples([str(number) for number in numbers[rows]], batch.select_rows(rows))
                    await self._send_until_accepted("POST", "/v1/samples", body)
                    time = shard.get_time()
                    self._recorder.submit_call(Recorder.record_acknowledged_samples, self._id, time, numbers[rows])
                if numbers.start in samples.list_moves(self._index, round_number):
                    body = msgspec.json.encode({"kind": "antenna", "first_sample_id": numbers.start})
                    await self._send_until_accepted("PUT", f"/v1/site-changes/{describe_move(numbers.start).id}", body)
            self._next_sample_round += 1

    async def supply_peers(self, known_peers: tuple[Peer, ...] | None) -> None:
        """Keep the node's peers current. `known_peers` is None if its disk may hold an earlier list."""
        while True:
            self.peers_changed.clear()
            peers = self._shard.build_peers(self._index, self._proxy_port)
            if peers == known_peers:
                await self.peers_changed.wait()
            elif await self._send_request("PUT", "/v1/peers", msgspec.json.encode({"peers": peers})) is None:
                known_peers = None
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)
            else:
                known_peers = peers

    async def watch_node(self, process_id: int) -> None:
        """Poll the status once a round, at the node's own phase, and inspect its disk and process every few rounds."""
        shard = self._shard
        phase = derive_rng(shard.deployment.scenario.seed, "status phase", self._index).random()
        while (
            round_number := max(math.floor(shard.get_time() - phase) + 1, 0)
        ) < shard.deployment.scenario.round_count:
            await shard.sleep_until(round_number + phase)
            if shard.table["is_paused"][self._index]:
                continue
            request_time = shard.get_time()
            status = await self.fetch_status()
            self._recorder.submit_call(Recorder.record_status, self._id, request_time, status, shard.get_time())
            if status is not None:
                self._publish_status(status)
            is_warm = status is not None and status.counters.get("commits", 0) > 0
            if is_warm and (round_number + self._index) % INSPECTION_INTERVAL_ROUNDS == 0:
                await self.inspect_updates()
                await self._inspect_process(process_id)

    async def inspect_updates(self) -> None:
        """Record the applied updates that have become durable since the last call."""
        for commit_index, updates in (await asyncio.to_thread(self._load_updates, self._commit_index)).items():
            self._recorder.submit_call(Recorder.record_applied_updates, self._id, self._shard.get_time(), updates)
            self._commit_index = commit_index

    async def inspect_disk(self) -> None:
        """Record the durable state of the stopped node. A missing or unreadable database holds nothing."""
        await self.inspect_updates()
        checkpoint_round, sample_ids = await asyncio.to_thread(self._load_disk_state)
        numbers = [int(sample_id) for sample_id in sample_ids if sample_id.isascii() and sample_id.isdigit()]
        time, is_disk_kept = self._shard.get_time(), not self._replacement_marker.exists()
        self._replacement_marker.unlink(missing_ok=True)
        self._recorder.submit_call(Recorder.record_disk, self._id, time, checkpoint_round, numbers, is_disk_kept)

    async def skip_stored_updates(self) -> None:
        """Treat the applied updates that are on the disk now as recorded."""
        self._commit_index = max(await asyncio.to_thread(self._load_updates, 0), default=0)

    async def note_replaced_disk(self) -> None:
        """Start over with a disk that the testbed has erased or restored."""
        self._next_sample_round = 0
        self._replacement_marker.touch()
        await asyncio.to_thread(sync_path, self._replacement_marker.parent)
        await self.skip_stored_updates()

    def _publish_status(self, status: NodeStatus) -> None:
        row = self._shard.table[self._index]
        row["is_ready"] = status.is_ready
        row["is_in_sync"] = all(encoder.is_in_sync for encoder in status.encoders.values())
        row["window_bytes"] = status.window_bytes

    async def _inspect_process(self, process_id: int) -> None:
        with suppress(psutil.Error):
            readings = await asyncio.to_thread(_measure_process, process_id)
            if readings[0] > 0:
                time = self._shard.get_time()
                self._recorder.submit_call(Recorder.record_resources, self._id, time, process_id, *readings)

    def _load_updates(self, after_commit_index: int) -> dict[int, tuple[AppliedUpdate, ...]]:
        with suppress(StorageError), open_reader(self._shard.get_data_directory(self._index)) as reader:
            return reader.load_applied_updates(after_commit_index)
        return {}

    def _load_disk_state(self) -> tuple[int | None, list[str]]:
        with suppress(StorageError), open_reader(self._shard.get_data_directory(self._index)) as reader:
            return reader.load_manifest().round, reader.load_sample_ids()
        return None, []

    async def _send_until_accepted(self, method: str, path: str, body: bytes | None = None) -> None:
        while await self._send_request(method, path, body) is None:
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)

    async def _send_request(self, method: str, path: str, body: bytes | None = None) -> bytes | None:
        """Return the body of a successful response, or None."""
        with suppress(aiohttp.ClientError, TimeoutError):
            async with self._session.request(method, self._shard.get_url(self._index) + path, data=body) as response:
                content = await response.read()
                return content if response.ok else None
        return None


def _measure_process(process_id: int) -> tuple[int, float, int]:
    """Return the PSS bytes, the CPU seconds and the bytes written to storage."""
    process = psutil.Process(process_id)
    cpu_times = process.cpu_times()
    return process.memory_full_info().pss, cpu_times.user + cpu_times.system, process.io_counters().write_bytes
