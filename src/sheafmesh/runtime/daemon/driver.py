"""Connects the sans-I/O node to a socket, a clock, a training thread and a storage thread.

Invariants: the node is called only on the event loop, and its outputs are drained before the loop waits. The store is
used only on the storage thread. The node learns of samples, peers and commits only after they are durable,
but enforces a revocation at once. An unexpected exception ends the process, which restarts from its last commit,
instead of running on in an unknown state.
"""

import asyncio
import logging
import math
import os
import time
from collections.abc import Awaitable, Callable, Coroutine, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec

from sheafmesh.allocator import release_free_memory
from sheafmesh.config import InputError, NodeConfig, Peer, validate_peers
from sheafmesh.config.overlay import read_overlay_state
from sheafmesh.config.paths import get_external_path
from sheafmesh.config.schema import PROMOTION_WAIT_ROUNDS
from sheafmesh.data.adapters import get_adapter
from sheafmesh.data.loading import load_samples_in_steps, load_training_samples
from sheafmesh.data.readings import select_example_readings
from sheafmesh.mesh.identity import Identity
from sheafmesh.mesh.revocation import Revocation
from sheafmesh.migrations.models import upgrade_checkpoint
from sheafmesh.migrations.site_changes import list_inferred_changes
from sheafmesh.mixture.records import PINNED_RECORD
from sheafmesh.model.memory_plan import plan_memory
from sheafmesh.model.scheduling import ThreadScheduler
from sheafmesh.model.state import UpdateResult
from sheafmesh.node.checkpoint import list_changes, list_definitions
from sheafmesh.node.core import Node
from sheafmesh.node.definition import compute_encoder_digests, describe_model
from sheafmesh.node.learner import JobResult
from sheafmesh.node.limits import verify_peers
from sheafmesh.node.status import ServedModel
from sheafmesh.runtime.daemon.blob_directory import BlobDirectory
from sheafmesh.runtime.daemon.core_lease import lease_core
from sheafmesh.runtime.daemon.erasure import Erasure, build_erasure_error
from sheafmesh.runtime.daemon.model_archive import ModelArchive
from sheafmesh.runtime.daemon.node_clock import read_host_boot_id, read_node_seconds
from sheafmesh.runtime.daemon.priority import lower_thread_priority
from sheafmesh.runtime.daemon.published_files import PublishedFiles
from sheafmesh.runtime.daemon.record_file import RecordFile
from sheafmesh.runtime.daemon.replaced_definition import keep_replaced_definition
from sheafmesh.runtime.daemon.reverts import RevertRequest, add_revert_order, list_restore_points
from sheafmesh.runtime.daemon.site_changes import SiteChangeKeeper
from sheafmesh.runtime.daemon.slot_file import SlotFile
from sheafmesh.runtime.daemon.udp import DatagramSocket
from sheafmesh.runtime.daemon.weights_copies import update_weights_copies
from sheafmesh.runtime.errors import NodeStoppingError, OverloadError
from sheafmesh.runtime.evaluation import load_validation_samples
from sheafmesh.runtime.fleet.revocations import read_revocations, write_revocations
from sheafmesh.serving.outliers import Matrix
from sheafmesh.storage.correction_file import CORRECTIONS_EXTENSION
from sheafmesh.storage.disk import DiskStore
from sheafmesh.storage.errors import CorruptStorageError, StorageError
from sheafmesh.storage.schema import Manifest
from sheafmesh.storage.store import Store
from sheafmesh.storage.types import Commit, SampleBatch

logger = logging.getLogger(__name__)

BOOT_ID_BYTES = 8
LEASE_TIMEOUT_ROUNDS = 0.6
TIMER_RESOLUTION_SECONDS = 0.001
POLL_INTERVAL_SECONDS = 0.1
MIN_PENDING_SAMPLE_BYTES = 2**26  # A small buffer should not slow the ingest of an archive.
BACKPRESSURE_TIMEOUT_SECONDS = 30.0  # Samples beyond the pending limit wait for this long, plus two rounds.
# Back-to-back requests with samples take half of the GIL. So each waits this long for a late job, or for the first.
LATE_JOB_WAIT_SECONDS = 0.1
# A stopping node abandons a round whose training takes longer. The next start repeats it from the last commit.
STOP_TIMEOUT_SECONDS = 2.0

ResultT = TypeVar("ResultT")


async def _return_no_successor() -> None:
    """A driver without a `TrainerApi` has no successor."""


class NodeDriver:
    """A node restored from `store`. `stopped` resolves on `request_stop`, or holds the exception that ended it.

    `predecessor` is the stopped node after a reload. No driver keeps a reference to another.
    """

    def __init__(
        self,
        config: NodeConfig,
        identity: Identity,
        store: DiskStore,
        udp_socket: DatagramSocket,
        predecessor: Node | None = None,
    ) -> None:
        self.config, self.memory_plan = config, plan_memory(config)
        self._fallback_peers: tuple[Peer, ...] = ()
        self.udp_socket = udp_socket
        self._store = store
        self._loop = asyncio.get_running_loop()
        self.stopped: asyncio.Future[None] = self._loop.create_future()
        self.needs_successor = False  # Whether the process must start another driver once this one has stopped.
        self.wait_for_successor: Callable[[], Awaitable[NodeDriver | None]] = _return_no_successor
        self._training_executor = ThreadPoolExecutor(1, "training", lower_thread_priority)
        self._scheduler = ThreadScheduler(config.fleet.round_seconds, self.memory_plan.has_exclusive_passes)
        self.core_wait_rounds = 0.0  # Of the latest job.
        # By sensor, of the samples behind the latest commit. Any thread may read them.
        self.reading_sketches: Mapping[str, Matrix] = {}
        self._fitted_sketches: Mapping[str, Matrix] = {}
        self.on_serving_change: Callable[[], object] = lambda: None  # After a new `node.served`, or a withdrawal.
        self._announced_model: ServedModel | None = None
        self._job_task: asyncio.Task[None] | None = None
        self._job_deadline = -math.inf  # The job is late from then on.
        self._storage_executor = ThreadPoolExecutor(1, "storage")
        # Requests enter the storage thread one at a time, so that a commit waits for at most one.
        self._request_lock = asyncio.Lock()
        self._erasure_task: asyncio.Task[None] | None = None
        self._is_buffer_outdated = False  # The store has changed in a way that the node has not been given.
        self._reload_task: asyncio.Task[None] | None = None
        self._tasks: set[asyncio.Task[None]] = set()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_deadline = math.inf
        self._archive = ModelArchive(config)
        self._record_file = RecordFile(config)
        self._slot_file = SlotFile(config)
        self._commits_ended: asyncio.Future[None] = self._loop.create_future()
        self._request_outcome: asyncio.Future[StorageError | None] | None = None
        store.attach_corrections(get_external_path(config, CORRECTIONS_EXTENSION))
        stored = store.load_checkpoint()
        samples = load_training_samples(config, store)
        release_free_memory()  # The rows as they were read.
        try:
            for sensor in config.adapters:
                get_adapter(config, sensor)
            checkpoint = stored and upgrade_checkpoint(config, stored, samples)
            # The first successful commit stores these.
            self._migrated_records = list_changes(stored.records, checkpoint.records) if stored and checkpoint else {}
            definitions = list_definitions(checkpoint.records) if checkpoint else []
            definitions.append(describe_model(config, compute_encoder_digests(config.fleet)))
            update_weights_copies(config, definitions, self._archive.list_definitions)
            self.site_changes = SiteChangeKeeper(
                config,
                store,
                lambda: list_inferred_changes(config, checkpoint, samples, store),
                self.run_on_storage_thread,
            )
            boot_id = os.urandom(BOOT_ID_BYTES)
            logger.info("node %s boots, and sends nothing for one round", config.id)
            self.node = Node(
                config,
                identity,
                checkpoint,
                boot_id,
                read_node_seconds(),
                time.time(),
                self._scheduler,
                self._record_file.record,
                PublishedFiles(config),
                read_host_boot_id(),
                BlobDirectory(Path(config.data_directory, "snapshots")),
                predecessor,
                # The server knows whether that model has ended only if the predecessor has served it.
                not (predecessor and predecessor.served and predecessor.served.pinned_round is None)
                and store.manifest.fitted_withdrawn_count < store.manifest.withdrawn_sample_count,
            )
            self.node.site_changes = self.site_changes.located_changes
            self.node.restore_slots(self._slot_file.read_slots())
            keep_replaced_definition(config, checkpoint.records if checkpoint else {})
            if config.validation_file is not None:
                self.node.set_validation_samples(load_validation_samples(config, config.validation_file))
            self._restore_peers()
        except ValueError as error:
            raise InputError(f"node {config.id}: {error}") from error
        read_revocations(config, lambda items: self.node.revocations.add_revocations(items, read_node_seconds()))
        self._stored_revocation_count = self._submitted_revocation_count = 0  # Either copy may lack some.
        self._withdrawn_count = samples.withdrawn_count
        self._fitted_withdrawn_count: int | None = None  # Unknown for a stored model.
        self.example_readings = select_example_readings(samples)  # For the checks of programs.
        self.node.add_samples(samples, store.manifest.sample_count)

    @property
    def manifest(self) -> Manifest:
        """The store's totals after its last durable transaction."""
        return self._store.manifest

    async def run_until_stopped(self) -> None:
        """Drive the node until `request_stop`, then commit the round in progress if its training ends in time."""
        resolver = asyncio.create_task(self.udp_socket.resolve_host_names())
        self._loop.add_reader(self.udp_socket.fileno(), self.update_node, self._receive_datagrams)
        self.update_node()
        self._resume_erasure()
        try:
            await self.stopped
        finally:
            resolver.cancel()
            self._store.abort_additions()
            self._loop.remove_reader(self.udp_socket.fileno())
            self._set_timer(math.inf)
            self._scheduler.stop_steps()
        if self._job_task is not None:
            work, timeout_seconds = list[asyncio.Future[None]]([self._job_task]), STOP_TIMEOUT_SECONDS
            # Abandoned work keeps this node's vectors and activations in memory, beside those of its successor.
            if self.needs_successor and self.memory_plan.has_exclusive_passes:
                work.append(asyncio.wrap_future(self._scheduler.get_stop_future()))
                timeout_seconds += self.config.fleet.round_seconds
            await asyncio.wait(work, timeout=timeout_seconds)
            self._job_task.cancel()
        while self._tasks:
            await asyncio.wait(self._tasks)
        self._commits_ended.set_result(None)

    def request_stop(self) -> None:
        """Make `run_until_stopped` return."""
        if not self.stopped.done():
            self.stopped.set_result(None)

    def request_successor(self) -> None:
        """Stop, so that another driver takes over."""
        self.needs_successor = True
        self.request_stop()

    def close(self) -> None:
        """Wait for the storage thread. The store may be closed afterwards."""
        self._storage_executor.shutdown()
        self._training_executor.shutdown(wait=False)
        self._scheduler.stop_steps()

    async def add_samples(self, write: Callable[[Store], tuple[ResultT, SampleBatch | None]]) -> ResultT:
        """Call `write`, which stores samples durably. It returns a result and those to train on, or None for all.

        Once it has returned, no fault of the disk fails the request: a reload is repeated until it succeeds.
        """
        async with self._request_lock:
            initial_totals = self.manifest.sample_totals
            try:
                result, batch = await self._read_running_store(write)
            except BaseException as error:  # The write of a cancelled request may still be running.
                is_cancelled = isinstance(error, asyncio.CancelledError)
                self._is_buffer_outdated |= is_cancelled or self.manifest.sample_totals != initial_totals
                raise
            if batch is None:
                self._is_buffer_outdated = True
                self.on_serving_change()
            elif len(batch):
                self._pass_samples(batch)
            await self._reload_outdated_samples()
        return result

    def _pass_samples(self, batch: SampleBatch) -> None:
        self._withdrawn_count = max(self._withdrawn_count, batch.withdrawn_count)
        self.example_readings = ({} if batch.is_replacement else self.example_readings) | select_example_readings(batch)
        self.update_node(lambda: self.node.add_samples(batch, self.manifest.sample_count))

    async def add_new_samples(
        self, write: Callable[[Store], tuple[ResultT, SampleBatch | None]], waits_for_job: bool = True
    ) -> ResultT:
        """Like `add_samples`, but wait while too many are pending. A timeout raises `OverloadError` before `write`."""
        if waits_for_job and self._job_task and not self._job_task.done() and read_node_seconds() >= self._job_deadline:
            await asyncio.wait([self._job_task], timeout=LATE_JOB_WAIT_SECONDS)
        deadline = read_node_seconds() + BACKPRESSURE_TIMEOUT_SECONDS + 2 * self.config.fleet.round_seconds
        limit_bytes = max(self.config.settings.storage.buffer_limit_bytes, MIN_PENDING_SAMPLE_BYTES)
        limit_bytes = int(min(limit_bytes, self.memory_plan.pending_bytes))

        def write_samples(store: Store) -> tuple[ResultT, SampleBatch | None]:
            if (pending_bytes := self.node.count_pending_sample_bytes()) >= limit_bytes:
                raise OverloadError(
                    f"{pending_bytes} bytes of samples are already waiting for the next round; the limit, which "
                    f"storage.buffer_limit_bytes and compute.memory_limit_bytes set, is {limit_bytes}"
                )
            return write(store)

        while True:
            try:
                return await self.add_samples(write_samples)
            except OverloadError:
                if read_node_seconds() >= deadline:
                    raise
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def correct_samples(self, write: Callable[[Store], int]) -> int:
        """Call `write`, which deletes or relabels samples and returns their number, and train on the result."""

        def write_samples(store: Store) -> tuple[int, SampleBatch | None]:
            changed_count = write(store)
            return changed_count, None if changed_count else SampleBatch({}, {})

        return await self.add_samples(write_samples)

    async def _reload_outdated_samples(self) -> None:
        """The caller holds `_request_lock`. Only each read takes the storage thread, so commits continue."""

        def read_store(read: Callable[[Store], ResultT]) -> ResultT:
            return asyncio.run_coroutine_threadsafe(self._read_running_store(read), self._loop).result()

        if not self._is_buffer_outdated:
            return
        try:
            batch = await asyncio.to_thread(load_samples_in_steps, self.config, read_store)
        except StorageError as error:
            if not self.stopped.done():
                logger.warning("cannot reload the samples: %s; the next commit or request tries again", error)
        else:
            self._is_buffer_outdated = False
            self._pass_samples(batch)

    def _resume_reload(self) -> None:
        async def reload_samples() -> None:
            async with self._request_lock:
                await self._reload_outdated_samples()

        is_idle = self._reload_task is None or self._reload_task.done()
        if self._is_buffer_outdated and is_idle and not self.stopped.done():
            self._reload_task = self._start_task(reload_samples())

    async def erase_old_copies(self, timeout_seconds: float | None = None, waits_for_readers: bool = False) -> None:
        """Return once the data directory holds no copy of a withdrawn sample, or raise `StorageError`."""
        erasure = Erasure(self._store, self._archive, timeout_seconds)
        with suppress(NodeStoppingError):
            while (delay_seconds := await self.read_store(lambda _: erasure.run_step(waits_for_readers))) is not None:
                await asyncio.sleep(delay_seconds)
            return
        # The background erasure, whose timeout is 0, must end before the successor can start.
        if self.needs_successor and timeout_seconds != 0 and (successor := await self.wait_for_successor()):
            await successor.erase_old_copies(timeout_seconds, waits_for_readers)
            return
        raise build_erasure_error(StorageError("the node is stopping"))

    async def wait_for_readers(self) -> None:
        """Return once no reader of the database would block an erasure, or raise `StorageError`."""
        erasure = Erasure(self._store, self._archive)
        while (delay_seconds := await self.read_store(lambda _: erasure.poll_readers())) is not None:
            await asyncio.sleep(delay_seconds)

    async def read_store(self, read: Callable[[Store], ResultT]) -> ResultT:
        """Call `read` on the storage thread, or raise `StorageError` if the node stops first."""
        async with self._request_lock:
            return await self._read_running_store(read)

    async def _read_running_store(self, read: Callable[[Store], ResultT]) -> ResultT:
        self.verify_running()
        try:
            return await self.run_on_storage_thread(read, self._store)
        except StorageError as error:
            if type(error) is StorageError:  # As from `abort_additions`. The transaction was rolled back.
                self.verify_running()
            raise

    def verify_running(self) -> None:
        """Raise `NodeStoppingError` if the node is stopping. A request that has written must not let it propagate."""
        if self.stopped.done():
            raise NodeStoppingError

    async def set_peers(self, peers: tuple[Peer, ...]) -> None:
        """Store the peers durably, then use them. Raise `InputError`, with nothing changed, if they are unusable."""
        validate_peers(self.config.id, peers)
        try:
            verify_peers(self.config, peers)
        except ValueError as error:
            raise InputError(f"peers: {error}") from error
        await self.run_on_storage_thread(self._store.save_peers, self.config.peers, peers)
        self.update_node(lambda: self._apply_peers(peers))

    async def add_revocations(self, revocations: list[Revocation]) -> tuple[int, int, bool]:
        """Enforce, spread and store `revocations`. Return the new and total counts, and whether all are durable."""
        self.verify_running()
        try:
            added_count = self.node.revocations.add_revocations(revocations, read_node_seconds())
        except ValueError as error:
            raise InputError(f"revocations: {error}") from error
        self.update_node()
        total_count = len(self.node.revocations)
        await self._store_revocations_or_log()
        return added_count, total_count, self._stored_revocation_count >= total_count

    async def list_models(self) -> dict[str, object]:
        """Return the saved models, and the round of the pinned one."""
        models = await self.run_on_storage_thread(self._archive.list_models)
        if self.node.is_estimate_contradicted:
            models = [msgspec.structs.replace(model, held_out_score=None) for model in models]
        return {"models": models, "pinned_round": self.node.get_status(read_node_seconds()).pinned_round}

    async def pin_model(self, round_number: int | None) -> int:
        """Pin the model of `round_number`, or the served one, durably. Return its round, or raise `InputError`."""
        pinned = await self.run_on_storage_thread(self._archive.load_model, round_number, self.node.served)
        self.node.set_pinned_model(pinned)
        await self._wait_for_request_commit()
        return pinned.round

    async def remove_pin(self) -> None:
        """Return to the selected model, durably."""
        self.node.set_pinned_model(None)
        await self._wait_for_request_commit()

    async def list_restore_points(self) -> dict[str, object]:
        """Return the restore points of the node's encoders, or raise `InputError`."""
        return list_restore_points(self.node)

    async def add_revert_order(self, request: RevertRequest) -> None:
        """Spread the order and wait for a commit that stores it. Raise `InputError` if it is invalid.

        The signed `order_round` identifies an order, so its repetition after a reload has no second effect.
        """

        def count_events(name: str) -> int:
            return self.node.get_status(read_node_seconds()).counters.get(name, 0)

        self.verify_running()
        add_revert_order(self.node, request)
        self.update_node()
        # A commit that is being written now lacks the order.
        commit_count, failure_count = count_events("commits") + 2, count_events("failed_commits")
        await self._poll_until(
            lambda: count_events("commits") >= commit_count or count_events("failed_commits") > failure_count
        )
        if count_events("commits") < commit_count:
            raise StorageError("the node spreads the order, but cannot store it; send it through another node too")

    async def wait_until_promotable(self) -> str | None:
        """Return what still prevents a promotion after `PROMOTION_WAIT_ROUNDS` and two further commits.

        A catch-up ends only in a commit, and the job that runs at the deadline may have begun long before it.
        """

        def count_commits() -> int:
            counters = self.node.get_status(read_node_seconds()).counters
            return counters.get("commits", 0) + counters.get("failed_commits", 0)

        deadline = read_node_seconds() + PROMOTION_WAIT_ROUNDS * self.config.fleet.round_seconds
        await self._poll_until(lambda: not self.node.find_promotion_obstacle() or read_node_seconds() >= deadline)
        commit_count = count_commits() + 2
        await self._poll_until(lambda: not self.node.find_promotion_obstacle() or count_commits() >= commit_count)
        return self.node.find_promotion_obstacle()

    async def finish_rollout(self) -> str | None:
        """Promote the new encoders in the next commit. If that cannot end a rollout, change nothing and return why."""
        if not self.node.finish_rollout(is_deferrable=False):
            return "the node has no rollout in progress"
        await self._wait_for_request_commit()
        if self.node.get_status(read_node_seconds()).rollout is None:
            return None
        return f"the node was not promoted: {self.node.find_promotion_obstacle() or 'the new encoders were not ready'}"

    async def run_on_node_loop(self, coroutine: Coroutine[None, None, ResultT]) -> ResultT:
        """Run `coroutine` on the driver's event loop. This is the only method that another loop may call."""
        return await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(coroutine, self._loop))

    async def run_on_storage_thread(self, function: Callable[..., ResultT], *arguments: object) -> ResultT:
        """Call `function` off the event loop, in order with the writes. Corruption stops the node."""
        if self._commits_ended.done():  # The HTTP server outlives a driver that stops for a new configuration.
            self.verify_running()
        try:
            return await self._loop.run_in_executor(self._storage_executor, function, *arguments)
        except CorruptStorageError as error:
            self._stop_with_error(error)
            raise

    async def _wait_for_request_commit(self) -> None:
        """Raise `StorageError` if the commit with the node's pending request fails, or the node stops before it."""
        outcome = self._request_outcome = self._loop.create_future()
        await asyncio.wait([outcome, self.stopped], return_when=asyncio.FIRST_COMPLETED)
        if not outcome.done() and self.stopped.exception() is not None:
            raise StorageError("the node has failed; check its status after the next start")
        # A stopping node still commits the round in progress.
        await asyncio.wait([outcome, self._commits_ended], return_when=asyncio.FIRST_COMPLETED)
        if not outcome.done():
            raise NodeStoppingError("the change was not made: the node is stopping")
        if (failure := outcome.result()) is not None:
            raise type(failure)(f"the change was not made: {failure}")

    async def _poll_until(self, is_done: Callable[[], bool]) -> None:
        while not is_done():
            if self.stopped.done():
                raise NodeStoppingError("the node is stopping; check its status after the next start")
            await asyncio.wait([self.stopped], timeout=POLL_INTERVAL_SECONDS)

    def _restore_peers(self) -> None:
        """Use the list of the last `set_peers`. End it if the configured peers have changed, or if it is unusable.

        It stays stored in the trial of a manifest, which may be reverted.
        """
        peers = self._store.load_peers(self.config.peers)
        try:
            verify_peers(self.config, peers)
        except ValueError as error:
            logger.error("the list of PUT /v1/peers is discarded, and the configured peers apply: %s", error)
            peers = self.config.peers
        if read_overlay_state(self.config.identity_file).trial is None:
            self._end_peer_override(peers)
        self._apply_peers(peers)

    async def finish_trial(self) -> None:
        """End the list of `set_peers` if the accepted manifest has changed the configured peers."""
        if not self.stopped.done():
            await self.run_on_storage_thread(lambda: self._end_peer_override(self._store.load_peers(self.config.peers)))

    def _end_peer_override(self, peers: tuple[Peer, ...]) -> None:
        if peers == self.config.peers and self.manifest.peer_override is not None:
            try:
                self._store.save_peers(peers, peers)
            except StorageError as error:
                logger.warning("the ended list of PUT /v1/peers stays stored until the next start: %s", error)

    def set_fallback_peers(self, peers: tuple[Peer, ...]) -> list[str]:
        """Link to `peers` too, as far as the budget allows. Return the ids of those that add a link."""
        self._fallback_peers = peers
        self.update_node(lambda: self._apply_peers(self.peers))
        return [peer.id for peer in self._list_fallback_peers()]

    def _list_fallback_peers(self) -> list[Peer]:
        known_ids, peers = {peer.id for peer in self.peers}, list[Peer]()
        for peer in (peer for peer in self._fallback_peers if peer.id not in known_ids):
            with suppress(ValueError):
                validate_peers(self.config.id, extended := (*self.peers, *peers, peer))
                verify_peers(self.config, extended)
                peers.append(peer)
        return peers

    def _apply_peers(self, peers: tuple[Peer, ...]) -> None:
        self.peers = peers
        peers = (*peers, *self._list_fallback_peers())
        self.udp_socket.set_addresses(peer.address for peer in (*peers, *self.config.candidates))
        self.node.set_peers(peers, read_node_seconds())

    async def _store_revocations(self) -> None:
        revocations = self.node.revocations.list_revocations()
        if len(revocations) > self._stored_revocation_count:
            await self.run_on_storage_thread(write_revocations, self.config, revocations)
            self._stored_revocation_count = len(revocations)

    async def _store_revocations_or_log(self) -> None:
        try:
            await self._store_revocations()
        except StorageError as error:
            logger.error("%s; the next commit tries again", error)

    def _resume_erasure(self) -> None:
        """Continue in the background an erasure that a crash or an error has interrupted."""

        async def erase_or_log() -> None:
            try:
                await self.erase_old_copies(timeout_seconds=0)
            except StorageError as error:
                logger.warning("%s; the next commit or start tries again", error)

        is_idle = self._erasure_task is None or self._erasure_task.done()
        if self._store.needs_erasure and is_idle and not self.stopped.done():
            self._erasure_task = self._start_task(erase_or_log())

    def _stop_with_error(self, error: BaseException) -> None:
        if self.stopped.done():
            logger.error("error during shutdown", exc_info=error)
        else:
            self.stopped.set_exception(error)

    def update_node(self, function: Callable[[], object] = lambda: None) -> None:
        """Call `function`, which gives the node an input, and act on the outputs. An exception stops the node."""
        try:
            function()
            self._drain_node()
        except Exception as error:
            self._stop_with_error(error)

    def _start_task(self, coroutine: Coroutine[None, None, None]) -> asyncio.Task[None]:
        def finish_task(task: asyncio.Task[None]) -> None:
            self._tasks.remove(task)
            if not task.cancelled() and (error := task.exception()) is not None:
                self._stop_with_error(error)

        task = self._loop.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(finish_task)
        return task

    def _receive_datagrams(self) -> None:
        for data, source_address in self.udp_socket.read_datagrams():
            self.node.receive_datagram(data, read_node_seconds(), source_address)

    def _handle_timer(self) -> None:
        self._timer_deadline = math.inf
        self.node.handle_timer(read_node_seconds())

    def _drain_node(self) -> None:
        """Act on the node's outputs. A stopping node only commits, and a failed one does nothing."""
        if self.stopped.done() and self.stopped.exception() is not None:
            return
        if self.node.served is not self._announced_model:
            self._announced_model = self.node.served
            self.on_serving_change()
        if self.node.needs_new_boot_id and not self.stopped.done():
            self.request_successor()
        is_running = not self.stopped.done()
        if len(self.node.revocations) > self._submitted_revocation_count:
            self._submitted_revocation_count = len(self.node.revocations)
            self._start_task(self._store_revocations_or_log())
        while is_running and (datagrams := self.node.datagrams_to_send(read_node_seconds())):
            for data, address in datagrams:
                self.udp_socket.send_datagram(data, address)
        # A member's entry may arrive while its job waits for a core. The update job cannot start before that one ends.
        if self._job_task and not (self._job_task.done() or self._scheduler.has_awaited_update):
            self._scheduler.has_awaited_update = self._is_update_awaited()
        if is_running and (job := self.node.take_job(read_node_seconds())) is not None:
            if self._job_task:  # The first job is the slowest, and a restarted node's model is old already.
                self._job_deadline = read_node_seconds() + self.config.fleet.round_seconds
            self._job_task = self._start_task(self._run_job(job, self._withdrawn_count))
        if is_running and (update_job := self.node.take_update_job(read_node_seconds())) is not None:
            self._job_deadline = read_node_seconds() + self.config.fleet.round_seconds
            self._job_task = self._start_task(self._run_update_job(update_job))
        if (commit := self.node.take_commit(read_node_seconds())) is not None:
            withdrawn_count = self._fitted_withdrawn_count if self.node.is_commit_trained else None
            self._start_task(self._write_commit(commit, withdrawn_count))
        if is_running:
            self._set_timer(self.node.get_timer())

    def _set_timer(self, deadline: float) -> None:
        if deadline == self._timer_deadline:
            return
        if self._timer is not None:
            self._timer.cancel()
        self._timer_deadline = deadline
        if deadline < math.inf:
            # uvloop rounds a delay to the nearest millisecond; a timer that fires early would spin.
            delay_seconds = deadline - read_node_seconds() + TIMER_RESOLUTION_SECONDS
            self._timer = self._loop.call_later(max(delay_seconds, 0), self.update_node, self._handle_timer)

    async def _run_job(self, job: Callable[[], JobResult], withdrawn_count: int) -> None:
        self._scheduler.has_awaited_update = self._is_update_awaited()
        result = await self._loop.run_in_executor(self._training_executor, self._train_on_leased_core, job)
        self._fitted_withdrawn_count = withdrawn_count
        self._fitted_sketches = dict(zip(self.config.sensors, result.reading_sketches, strict=False))
        self.node.finish_job(result, read_node_seconds())
        self._drain_node()

    async def _run_update_job(self, job: Callable[[], UpdateResult]) -> None:
        self._scheduler.has_awaited_update = True
        result = await self._loop.run_in_executor(self._training_executor, self._train_on_leased_core, job)
        self.node.finish_update_job(result, read_node_seconds())
        self._drain_node()

    def _is_update_awaited(self) -> bool:
        return bool(self.node.log_engine and self.node.log_engine.is_update_awaited())

    def _get_lease_namespace(self) -> str:
        """A node that serves no model waits only for others of its kind, as does one that a log's step waits for."""
        if not self.node.served:
            return "sheafmesh/starting"
        return "sheafmesh/awaited" if self._scheduler.has_awaited_update else "sheafmesh/serving"

    def _train_on_leased_core(self, job: Callable[[], ResultT]) -> ResultT:
        round_seconds = self.config.fleet.round_seconds
        with lease_core(LEASE_TIMEOUT_ROUNDS * round_seconds, self._get_lease_namespace) as wait_seconds:
            self._scheduler.core_wait_seconds, self.core_wait_rounds = wait_seconds, wait_seconds / round_seconds
            return self._scheduler.run_job(job)

    async def _write_commit(self, commit: Commit, withdrawn_count: int | None) -> None:
        failure, sketches = None, self._fitted_sketches
        external_record = self.node.create_external_record(time.time(), read_node_seconds())
        is_serving = self.node.served is not None
        failure_record = self.node.create_failure_record(external_record)
        slot_backup = self.node.get_slot_backup()

        def store_commit() -> None:
            self._record_file.write_record(external_record)
            pins_model = bool(commit.records.get(PINNED_RECORD))
            merged = Commit(commit.round, {**self._migrated_records, **commit.records}, commit.applied_updates)
            try:
                self._store.write_commit(merged, withdrawn_count, pins_model, uses_reserve=not is_serving)
            except StorageError:
                with suppress(StorageError):
                    self._record_file.write_record(failure_record)
                raise
            self._migrated_records = {}
            if slot_backup is not None:
                self._slot_file.write_backup(slot_backup)

        try:
            await self.run_on_storage_thread(store_commit)
        except StorageError as error:
            self.node.fail_commit(str(failure := error), read_node_seconds())
        else:
            self.reading_sketches = sketches
            self.node.finish_commit(read_node_seconds())
            self._submitted_revocation_count = self._stored_revocation_count
        if self._request_outcome and not self.node.has_pending_request:
            self._request_outcome.set_result(failure)
            self._request_outcome = None
        self._drain_node()
        self._resume_reload()
        if failure is None:
            self._resume_erasure()
            await self._archive_model(withdrawn_count)
            await self.run_on_storage_thread(release_free_memory)
            await self.site_changes.refresh_changes(self.node.control.distributor.manifest)
            self.node.site_changes = self.site_changes.located_changes

    async def _archive_model(self, withdrawn_count: int | None) -> None:
        """Save the served model if it is due. `withdrawn_count` is that at the start of its job, if it had one."""
        served = self.node.served

        def add_model(served: ServedModel) -> None:
            self._archive.add_model(served, withdrawn_count != self.manifest.withdrawn_sample_count)

        if withdrawn_count is None:
            return
        idle_state = (self.manifest.last_sequence, self.manifest.sample_bytes, withdrawn_count)
        if served and self._archive.is_due(served, idle_state if self.node.is_converged else None):
            try:
                await self.run_on_storage_thread(add_model, served)
            except (StorageError, OSError) as error:
                logger.warning("node %s could not save the model of round %d: %s", self.config.id, served.round, error)
