"""Stores and applies the manifests that a running node receives. It is called only on the node's event loop."""

import asyncio
import importlib
import logging
import random
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from math import inf
from pathlib import Path
from typing import Any, NamedTuple, Protocol

from msgspec.structs import replace

from sheafmesh.config import InputError, NodeConfig, Peer
from sheafmesh.config.overlay import Overlay, Trial
from sheafmesh.control.manifest import SignedManifest, get_log_notice_key, verify_document
from sheafmesh.control.notices import MAX_ORIGIN_COUNT
from sheafmesh.mesh.blobs import BLOCK_BYTES, Blob, BlobInfo
from sheafmesh.node.core import Node
from sheafmesh.node.definition import compute_log_digests
from sheafmesh.node.status import ManifestStatus
from sheafmesh.runtime.daemon.fallback_links import FallbackLinks
from sheafmesh.runtime.daemon.node_clock import read_node_seconds
from sheafmesh.runtime.daemon.overlay_trials import OverlayTrials
from sheafmesh.runtime.daemon.replaced_definition import delete_outdated_definitions
from sheafmesh.runtime.errors import ConflictError
from sheafmesh.runtime.fleet.revisions import build_overlay, get_weights_filename
from sheafmesh.storage.errors import select_error_type

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class AgentParameters:
    """In rounds. journal/control-plane.md gives the reasons for the values."""

    poll_interval_rounds: float = 0.25
    handover_timeout_rounds: float = 3.0
    """How long a restart waits for the live peers to confirm the manifest."""
    max_stagger_rounds: float = 2.0
    trial_timeout_rounds: float = 12.0
    """A node reverts if this long after its restart it has lost all links, or one whose address has changed."""
    retry_interval_rounds: float = 12.0
    """It doubles with each reverted trial."""
    demand_timeout_rounds: float = 6.0
    """A neighbour that has not asked for a file for this long has it, and has reloaded."""
    link_timeout_rounds: float = 6.0
    """A required link is overdue this long after the node's start and the manifest's arrival."""
    notice_timeout_rounds: float = 6.0
    """Another node's notice arrives within this time of the own links' deadline, or of a link's return."""


AGENT = AgentParameters()


class AgentDriver(Protocol):
    """What an agent needs of a `NodeDriver`. `stopped` is a future."""

    node: Node
    config: NodeConfig
    stopped: Any

    def update_node(self, function: Callable[[], object]) -> None: ...

    def verify_running(self) -> None: ...

    def request_successor(self) -> None: ...

    def set_fallback_peers(self, peers: tuple[Peer, ...]) -> list[str]: ...


class AgentEnvironment(NamedTuple):
    """The clock, the threads and the random numbers, which the simulator replaces."""

    read_seconds: Callable[[], float] = read_node_seconds
    run_blocking: Callable[..., Awaitable[Any]] = asyncio.to_thread
    rng: random.Random = random.SystemRandom()


class ManifestAgent:
    """Belongs to one driver. When the overlay changes, it requests that driver's successor."""

    def __init__(
        self,
        driver: AgentDriver,
        trials: OverlayTrials,
        environment: AgentEnvironment | None = None,
        on_trial_accepted: Callable[[], Awaitable[None]] | None = None,
    ) -> None:
        self._on_trial_accepted = on_trial_accepted
        self._read_seconds, self._run_blocking, self._rng = environment or AgentEnvironment()
        self._driver = driver
        self._trials = trials
        self._control = driver.node.control
        self._distributor = self._control.distributor
        self._start_seconds = self._read_seconds()
        self._first_link_rounds, self._last_cut_off_rounds = inf, 0.0
        self._stored_manifest = trials.files.read_manifest()
        self._seen_manifest: SignedManifest | None = None
        self._handover_deadline = self._apply_rounds = 0.0
        self._failure: str | None = None
        self._progress: str | None = None
        self._store_lock = asyncio.Lock()
        self._needs_restart = False
        self._reverted_overlay: Overlay | None = None  # The driver runs it until its stop.
        self._fallback_links = FallbackLinks(driver.config.id, self._control, trials.files)
        self._fallback_peers: tuple[Peer, ...] = ()
        self._fallback_ids: list[str] = []
        self._link_deadline = inf
        if self._stored_manifest:
            self._control.add_manifest(self._stored_manifest, self._start_seconds)
        self._update_status()

    async def run_until_stopped(self) -> None:
        """Follow the node's latest manifest."""
        while not self._driver.stopped.done():
            await self.poll_manifest()
            interval_seconds = AGENT.poll_interval_rounds * self._driver.config.fleet.round_seconds
            await asyncio.wait([self._driver.stopped], timeout=interval_seconds)
        if manifest := self._distributor.manifest:  # The status may have reported it, so a successor must have it.
            with suppress(OSError):
                await self._store_manifest(manifest)

    async def poll_manifest(self) -> None:
        """Take the step that is due toward the latest manifest."""
        try:
            await self._follow_manifest()
        except OSError as error:
            self._record_failure(f"cannot write the published files: {error}")
        self._update_status()
        if self._control.link_removals or self._control.replaced_digests or self._fallback_peers:
            self._exchange_notices()
        if self._needs_restart:
            self._driver.request_successor()

    async def add_document(self, document: bytes) -> None:
        """Store and spread a manifest. Raise `InputError` if it is forged, and `ConflictError` if it is older."""
        manifest = verify_document(document, self._driver.config.fleet.authority_key)
        if (latest := self._distributor.manifest) and manifest.header < latest.header:
            raise ConflictError(f"manifest {manifest.header.version} is older than {latest.header.version}")
        try:
            await self._store_manifest(manifest)
        except OSError as error:
            raise select_error_type(error)(f"cannot store the manifest: {error}") from error
        self._driver.verify_running()
        self._driver.update_node(lambda: self._control.add_manifest(manifest, self._read_seconds()))
        self._update_status()

    def list_files(self) -> list[Blob]:
        """Return the files of the latest manifest."""
        return [self._distributor.transfer.get_blob(info) for info in self._distributor.files]

    async def add_blocks(self, file_id: str, first_index: int, data: bytes) -> None:
        """Store consecutive blocks of one of `list_files` durably. Raise `InputError` for any others."""
        self._driver.verify_running()
        if (blob := next((item for item in self.list_files() if item.info.id.hex() == file_id), None)) is None:
            raise InputError(f"the node's manifest names no file {file_id!a:.80}")
        try:
            for index, start in enumerate(range(0, len(data), BLOCK_BYTES), first_index):
                if index >= blob.stored_count:
                    blob.append_block(data[start : start + BLOCK_BYTES])
            await self._run_blocking(self._trials.files.sync_blob, blob.info)
        except ValueError as error:
            raise InputError(str(error)) from error
        except OSError as error:
            raise select_error_type(error)(f"cannot store file {file_id}: {error}") from error

    def list_pending_removal_keys(self) -> list[bytes]:
        """Return the keys of the link removals that have a notice, or all while the node may not have heard one yet."""
        start_rounds = max(self._link_deadline, self._last_cut_off_rounds)
        is_settled = self._distributor.manifest is self._seen_manifest and (
            self._get_age_rounds() - start_rounds > AGENT.notice_timeout_rounds
        )
        now, keys = self._read_seconds(), [removal.key for removal in self._control.link_removals]
        return [key for key in keys if not is_settled or self._control.count_notice_origins(key, now)]

    def _get_age_rounds(self) -> float:
        return (self._read_seconds() - self._start_seconds) / self._driver.config.fleet.round_seconds

    def _exchange_notices(self) -> None:
        """Raise the notices of the node's overdue links and of the replaced logs that it cannot leave yet."""
        if self._driver.stopped.done():
            return
        now, is_overdue = self._read_seconds(), self._get_age_rounds() > self._link_deadline
        self._driver.update_node(lambda: self._fallback_links.check_required_links(is_overdue, now))
        if (peers := self._fallback_links.list_peers(now)) != self._fallback_peers:
            self._fallback_peers, self._fallback_ids = peers, self._driver.set_fallback_peers(peers)
        if self._driver.node.manifest_status.state == "rejected" or self._progress:
            digests = self._driver.node.get_status(now).encoder_digests
            for digest in {digests[sensor] for sensor in self._driver.config.sensors} & {
                *self._control.replaced_digests
            }:
                self._driver.update_node(partial(self._control.raise_notice, get_log_notice_key(digest), now))

    def _list_lagging_digests(self) -> tuple[str, ...]:
        """Return the replaced logs that several holders run. A single one needs no relay."""
        now = self._read_seconds()
        return tuple(
            digest
            for digest in self._control.replaced_digests
            if self._control.count_notice_origins(get_log_notice_key(digest), now) == MAX_ORIGIN_COUNT
        )

    async def _follow_manifest(self) -> None:
        state, manifest = self._trials.state, self._distributor.manifest
        if self._control.has_live_peers(self._read_seconds()):
            self._first_link_rounds = min(self._first_link_rounds, self._get_age_rounds())
        else:
            self._last_cut_off_rounds = self._get_age_rounds()
        if manifest and manifest is not self._seen_manifest:
            await self._prepare_manifest(manifest)
        if state.trial is None and state.applied and manifest and not self._is_unapplied(manifest):
            has_new_weights = await self._write_earlier_weights(state.applied)
            self._needs_restart |= has_new_weights and self._driver.node.get_status(self._read_seconds()).is_catching_up
        if state.trial:
            await self._judge_trial(state.trial)
        elif manifest and self._is_unapplied(manifest) and self._is_attempt_due(manifest):
            try:
                await self._apply_manifest(manifest)
            except ValueError as error:
                self._record_failure(str(error))
        elif state.applied and state.applied.is_promoted and self._is_rollout_promoted(state.applied):
            self._driver.update_node(self._driver.node.finish_rollout)

    def _is_rollout_promoted(self, applied: Overlay) -> bool:
        """A sensor that the rollout adds goes with the promoted ones. One that it replaces must be promoted itself."""
        node, promoted = self._driver.node, applied.promoted_sensors
        if (rollout := node.get_status(self._read_seconds()).rollout) is None or promoted is None:
            return rollout is not None
        unpromoted = set(rollout.sensors).difference(promoted)
        return unpromoted != set(rollout.sensors) and unpromoted.issubset(rollout.added_sensors)

    def _is_unapplied(self, manifest: SignedManifest) -> bool:
        """The overlay can be ahead if the stored manifest was lost.

        It changes with the logs that must be relayed, which only a node with a live link can know.
        """
        applied = self._trials.state.applied
        if applied and applied.manifest_id == manifest.header.encode_id():
            spreading_ids = {info.id.hex() for info in self._list_spreading_files()}
            is_changed = applied.lagging_digests != self._list_lagging_digests()
            is_settled = self._get_age_rounds() - self._last_cut_off_rounds > AGENT.demand_timeout_rounds
            return is_settled and (is_changed or not spreading_ids.issuperset(applied.awaited_file_ids))
        return not applied or applied.version <= manifest.header.version

    def _list_spreading_files(self) -> list[BlobInfo]:
        """Return the files that this node or a neighbour lacks."""
        min_time = self._read_seconds() / self._driver.config.fleet.round_seconds - AGENT.demand_timeout_rounds
        demand_times = self._distributor.transfer.demand_times
        blobs = self.list_files()
        return [blob.info for blob in blobs if not blob.is_complete or demand_times.get(blob.info.id, -inf) > min_time]

    async def _store_manifest(self, manifest: SignedManifest) -> None:
        async with self._store_lock:
            if self._stored_manifest is None or self._stored_manifest.header < manifest.header:
                await self._run_blocking(self._trials.files.write_manifest, manifest)
                self._stored_manifest = manifest

    async def _prepare_manifest(self, manifest: SignedManifest) -> None:
        await self._store_manifest(manifest)
        has_space = self._trials.files.has_space_for(blob.info for blob in self.list_files() if not blob.is_complete)
        if not has_space:
            self._distributor.drop_replaced_files(self._read_seconds() / self._driver.config.fleet.round_seconds)
        if missing := [blob for blob in self.list_files() if not blob.is_complete]:
            infos = [blob.info for blob in missing]
            await self._run_blocking(self._trials.files.import_files, infos, self._list_weights_paths())
            for blob in missing:
                blob.verify_blocks()
        if self._trials.state.trial is None:
            await self._delete_unused_files(has_space)
        self._seen_manifest, self._failure, self._progress = manifest, None, None
        self._handover_deadline = self._get_age_rounds() + AGENT.handover_timeout_rounds
        self._link_deadline = self._get_age_rounds() + AGENT.link_timeout_rounds
        self._apply_rounds = self._get_age_rounds() + self._rng.uniform(0, AGENT.max_stagger_rounds)

    async def _delete_unused_files(self, has_space: bool) -> None:
        """Without `has_space`, those include the weights files of the manifest's replaced revisions."""
        config, applied = self._driver.config, self._trials.state.applied
        paths = await self._run_blocking(delete_outdated_definitions, config, has_space)
        tables = (applied.fleet, *(applied.earlier_fleets if has_space else ())) if applied else ()
        names = [encoder.get("pretrained_weights") for table in tables for encoder in table["encoders"].values()]
        names += [encoder.pretrained_weights for encoder in config.fleet.encoders.values()]
        paths += [Path(name) for name in names if name]
        self._trials.files.delete_unused_files(self._distributor.list_blobs(), paths)

    def _list_weights_paths(self) -> list[Path]:
        fleets = self._driver.config.fleet, *self._driver.config.earlier_fleets
        names = [encoder.pretrained_weights for fleet in fleets for encoder in fleet.encoders.values()]
        return [Path(name) for name in names if name]

    async def _write_earlier_weights(self, overlay: Overlay) -> bool:
        """Write the replaced encoders' weights files that have arrived, and return whether there was one.

        An overlay does not wait for them, since no node may have them any more.
        """
        tables = [table for fleet in overlay.earlier_fleets for table in fleet["encoders"].values()]
        names, files = {table.get("pretrained_weights") for table in tables}, self._trials.files
        blobs = [blob for blob in self.list_files() if blob.is_complete and get_weights_filename(blob.info) in names]
        blobs = [blob for blob in blobs if not files.has_weights_file(blob.info)]
        for blob in blobs:
            await self._run_blocking(files.write_weights_file, blob)
        return bool(blobs)

    async def _judge_trial(self, trial: Trial) -> None:
        applied, is_cut_off = self._trials.state.applied, trial.had_links and self._first_link_rounds == inf
        assert applied is not None
        silent_peers = self._control.validate_peer_addresses(trial.readdressed_peer_ids)
        if not (is_cut_off or silent_peers):
            if self._driver.node.get_status(self._read_seconds()).counters.get("commits"):
                await self._run_blocking(self._trials.accept_overlay, applied)
                if self._on_trial_accepted:
                    await self._on_trial_accepted()
        elif self._get_age_rounds() > AGENT.trial_timeout_rounds:
            addresses = ", ".join(f"{peer.id} at {peer.address}" for peer in silent_peers)
            failure = "no link was up" if is_cut_off else f"no answer came from {addresses}"
            reason = f"{failure} for {AGENT.trial_timeout_rounds:g} rounds under it"
            self._reverted_overlay = applied
            await self._run_blocking(self._trials.revert_trial, reason, is_cut_off)
            self._needs_restart = True

    def _is_attempt_due(self, manifest: SignedManifest) -> bool:
        age_rounds, rejection = self._get_age_rounds(), self._trials.state.rejection
        if rejection and rejection.manifest_id == manifest.header.encode_id():
            retry_rounds = AGENT.retry_interval_rounds * 2 ** (rejection.attempt_count - 1)
            if age_rounds < retry_rounds:
                return False
        is_handed_over = age_rounds >= self._handover_deadline or not self._control.has_lagging_peers(
            self._read_seconds()
        )
        return age_rounds >= self._apply_rounds and is_handed_over

    async def _apply_manifest(self, manifest: SignedManifest) -> None:
        trials, config = self._trials, self._driver.config
        base = await self._run_blocking(trials.load_config, None)
        # The neighbours may not have asked for a new encoder's file yet.
        stable, digests = manifest.decode_content().stable, await self._run_blocking(compute_log_digests, config.fleet)
        new_files = [info for name, info in stable.files.items() if stable.logs[name].digest not in digests.values()]
        lagging_digests = self._list_lagging_digests()
        overlay, infos = build_overlay(manifest, base, [*new_files, *self._list_spreading_files()], lagging_digests)
        if manifest is not self._distributor.manifest:
            return
        blobs = [self._distributor.transfer.get_blob(info) for info in infos]
        if not all(blob.is_complete for blob in blobs):
            fraction = sum(blob.stored_count for blob in blobs) / sum(info.block_count for info in infos)
            self._progress = self._distributor.transfer.write_error or f"{fraction:.0%} of the weights have arrived"
            self._apply_rounds = self._get_age_rounds() + self._rng.uniform(0, AGENT.max_stagger_rounds)
            return
        for blob in blobs:
            await self._run_blocking(trials.files.write_weights_file, blob)
        await self._write_earlier_weights(overlay)
        importlib.invalidate_caches()  # A missing factory may have been installed since the last attempt.
        has_replaced_log = overlay.awaited_file_ids or lagging_digests
        if has_replaced_log and not await self._run_blocking(trials.has_budget_for, overlay):
            overlay = replace(build_overlay(manifest, base)[0], lagging_digests=lagging_digests)
        revision = manifest.decode_content().get_revision(config.id)
        if not await self._run_blocking(trials.verify_overlay, overlay, revision, config):
            await self._run_blocking(trials.accept_overlay, overlay)
        elif not self._driver.stopped.done():
            rejection = trials.state.rejection
            had_links = self._first_link_rounds < inf or bool(rejection and rejection.is_cut_off)
            reached_peers = self._control.list_reached_peers(self._read_seconds())
            await self._run_blocking(trials.begin_trial, overlay, had_links, reached_peers)
            logger.info("node %s reloads its configuration for manifest %d", config.id, overlay.version)
            self._needs_restart = True
        self._failure = self._progress = None

    def _record_failure(self, reason: str) -> None:
        if reason != self._failure:
            logger.error("node %s cannot apply its latest manifest: %s", self._driver.config.id, reason)
        self._failure, self._apply_rounds = reason, self._get_age_rounds() + AGENT.retry_interval_rounds

    def _update_status(self) -> None:
        state, manifest = self._trials.state, self._distributor.manifest
        version = manifest.header.version if manifest else 0
        running = self._reverted_overlay or (
            state.trial.previous if state.trial and self._needs_restart else state.applied
        )
        versions = {"version": version, "applied_version": running.version if running else 0}
        rejection, reason = state.rejection, self._failure if manifest is self._seen_manifest else None
        if manifest and rejection and rejection.manifest_id == manifest.header.encode_id():
            reason = reason or rejection.reason
        if self._reverted_overlay or (state.trial and not self._needs_restart):
            status = ManifestStatus(state="trial", detail=None, **versions)
        elif manifest is None or not (self._needs_restart or self._is_unapplied(manifest)):
            detail = f"keeps its removed link to {', '.join(self._fallback_ids)} until the replacing links have been up"
            status = ManifestStatus(state="applied", detail=detail if self._fallback_ids else None, **versions)
        elif reason:
            status = ManifestStatus(state="rejected", detail=reason, **versions)
        else:
            status = ManifestStatus(state="pending", detail=self._progress, **versions)
        self._driver.node.manifest_status = status
