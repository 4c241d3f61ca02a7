"""A node's durable decisions on overlays: each one is on trial until the node has worked under it."""

import logging
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from sheafmesh.config import FleetDefinition, InputError, NodeConfig, Peer
from sheafmesh.config.loading import load_with_overlay
from sheafmesh.config.overlay import Overlay, OverlayState, Rejection, Trial
from sheafmesh.control.manifest import FleetRevision
from sheafmesh.data.adapters import get_adapter
from sheafmesh.mesh.blobs import Blob
from sheafmesh.migrations.fleets import upgrade_config
from sheafmesh.model.encoders import verify_encoders
from sheafmesh.node.definition import (
    apply_definition,
    compute_encoder_digests,
    compute_log_digests,
    describe_model,
    list_usable_sensors,
)
from sheafmesh.node.limits import verify_budget, verify_peers
from sheafmesh.runtime.daemon.memory_limit import apply_memory_limit
from sheafmesh.runtime.daemon.published_files import PublishedFiles
from sheafmesh.runtime.daemon.replaced_definition import is_earlier_fleet_known, keep_definition
from sheafmesh.runtime.fleet.revisions import FIXED_FLEET_KEYS, build_overlay
from sheafmesh.tasks import get_tasks

logger = logging.getLogger(__name__)

# A process that starts more often during one trial may be crashing in the new configuration.
MAX_TRIAL_START_COUNT = 3


class OverlayTrials:
    """An overlay applies only once it is durable; a failed write raises `OSError`. `path` is that of `node.toml`."""

    def __init__(self, config: NodeConfig, path: Path | None) -> None:
        self.files = PublishedFiles(config)
        self.state = self.files.read_state() if path else OverlayState()
        self._path = path

    def load_config(self, overlay: Overlay | None) -> NodeConfig:
        """Return the node's configuration under `overlay`, or raise `InputError`."""
        if self._path is None:
            raise InputError("the node was not started from a node.toml")
        return load_with_overlay(self._path, overlay)

    def verify_overlay(self, overlay: Overlay, revision: FleetRevision, running: NodeConfig) -> bool:
        """Return whether `overlay` differs from what is `running`. Raise `ValueError` if the node cannot use it."""
        config = upgrade_config(self.load_config(overlay))
        verify_fixed_values(running, config.fleet)
        if config.settings.encoder.sync != running.settings.encoder.sync:
            raise InputError("settings.encoder.sync cannot be published, since neighbours must agree on it")
        get_tasks(config)
        verify_encoders(config)
        verify_peers(config, config.peers)
        for sensor in config.adapters:
            get_adapter(config, sensor)
        digests = compute_encoder_digests(config.fleet)
        for sensor in config.sensors:
            if digests[sensor] != revision.logs[sensor].digest and not config.fleet.encoders[sensor].inherited:
                factory = config.fleet.encoders[sensor].factory
                raise InputError(f"encoders.{sensor}: {factory} builds another encoder here than for the operator")
        served = describe_model(running, compute_encoder_digests(running.fleet))
        if config.settings.encoder.rollout == "compared" and list_usable_sensors(config, served):
            apply_definition(config, served)  # The rollout retains this model.
        if running.settings.compute.memory_limit_bytes is not None:  # A start gives `running` the machine's limit.
            config = apply_memory_limit(config)
        has_new_fleet = not all(is_earlier_fleet_known(running, fleet) for fleet in config.earlier_fleets)
        return has_new_fleet or _describe_behaviour(config) != _describe_behaviour(running)

    def has_budget_for(self, overlay: Overlay) -> bool:
        """Return whether the node can relay the logs of `overlay`. Raise `InputError` if it is invalid."""
        config = upgrade_config(self.load_config(overlay))
        try:
            verify_budget(config, len(config.peers))
        except ValueError:
            return False
        return True

    def accept_overlay(self, overlay: Overlay) -> None:
        """Record `overlay` as applied, without a trial."""
        self._store_state(OverlayState(applied=overlay))
        logger.info("manifest %d is applied", overlay.version)

    def begin_trial(self, overlay: Overlay, had_links: bool, reached_peers: Sequence[Peer] = ()) -> None:
        """First keep the replaced definition, with which a node that has no model yet fetches the other holders'.

        If a revert has not restored the links to all readdressed peers, those have moved, and the trial requires none.
        """
        running, config = (upgrade_config(self.load_config(item)) for item in (self.state.applied, overlay))
        keep_definition(config, describe_model(running, compute_encoder_digests(running.fleet)))
        addresses = {peer.id: peer.address for peer in reached_peers if peer in running.peers}
        peer_ids = tuple(peer.id for peer in config.peers if addresses.get(peer.id, peer.address) != peer.address)
        rejection = self.state.rejection
        if rejection and rejection.manifest_id == overlay.manifest_id:
            peer_ids = peer_ids if addresses.keys() >= set(rejection.readdressed_peer_ids) else ()
        trial = Trial(previous=self.state.applied, had_links=had_links, readdressed_peer_ids=peer_ids)
        self._store_state(replace(self.state, applied=overlay, trial=trial))

    def count_process_start(self) -> bool:
        """Return whether this start has changed the overlay, so that the configuration must be loaded again.

        A start that cannot be recorded, as on a full disk, does not count.
        """
        is_repaired = self._repair_overlay()
        if (trial := self.state.trial) is None:
            return is_repaired
        if trial.start_count >= MAX_TRIAL_START_COUNT:
            self.revert_trial(f"the process ended {trial.start_count + 1} times under it")
            return True
        try:
            self._store_state(replace(self.state, trial=replace(trial, start_count=trial.start_count + 1)))
        except OSError as error:
            logger.error("cannot record a start in the trial of a manifest: %s", error)
        return is_repaired

    def revert_trial(self, reason: str, is_cut_off: bool = False) -> None:
        """Return to the overlay from before the trial. If that cannot be stored, the next process repeats the trial."""
        applied, trial, earlier = self.state.applied, self.state.trial, self.state.rejection
        assert applied and trial
        count = earlier.attempt_count + 1 if earlier and earlier.manifest_id == applied.manifest_id else 1
        rejection = Rejection(
            manifest_id=applied.manifest_id,
            reason=reason,
            attempt_count=count,
            is_cut_off=is_cut_off,
            readdressed_peer_ids=trial.readdressed_peer_ids,
        )
        self._adopt_state(OverlayState(applied=trial.previous, rejection=rejection))
        logger.error("manifest %d is reverted: %s", applied.version, reason)

    def _repair_overlay(self) -> bool:
        """Write damaged weights files again from the stored manifest's blobs. Return whether the overlay has changed.

        That of an earlier release is built again: it has null for `inf`, and may be the machine's previous node's.
        """
        applied = self.state.applied
        manifest = self.files.read_manifest() if applied else None
        if not (applied and manifest and applied.manifest_id == manifest.header.encode_id()):
            return False
        try:
            overlay, infos = build_overlay(manifest, self.load_config(None))
            for blob in (Blob(info, self.files) for info in infos):
                if blob.is_complete:
                    self.files.write_weights_file(blob)
        except (OSError, InputError) as error:
            logger.error("cannot verify the files of manifest %d: %s", applied.version, error)
            return False
        rejection = self.state.rejection
        if applied.node_id is not None or (rejection and rejection.manifest_id == applied.manifest_id):
            return False
        # The earlier release has skipped the nodes' groups of a later one's manifest, so their keys are untried.
        trial = Trial(previous=applied, had_links=False) if manifest.decode_content().node_groups else None
        state = replace(self.state, applied=overlay, trial=self.state.trial or trial)
        self._adopt_state(state if all(map(self.files.has_weights_file, infos)) else OverlayState())
        return True

    def _adopt_state(self, state: OverlayState) -> None:
        """Use `state` even if it cannot be stored."""
        try:
            self._store_state(state)
        except OSError as error:
            logger.error("cannot store the state of the published manifests: %s", error)
            self.state = state

    def _store_state(self, state: OverlayState) -> None:
        self.files.write_state(state)
        self.state = state


def verify_fixed_values(running: NodeConfig, fleet: FleetDefinition) -> None:
    """Raise `InputError` if `fleet` changes what no manifest may change."""
    for key in FIXED_FLEET_KEYS:
        if (value := getattr(fleet, key)) != (running_value := getattr(running.fleet, key)):
            raise InputError(f"{key} = {value!r} cannot be published; node {running.id} runs with {running_value!r}")


def _describe_behaviour(config: NodeConfig) -> object:
    """Leave out where the weights are, and which logs are built and which only relayed."""
    fleet = config.fleet
    encoders = {sensor: replace(fleet.encoders[sensor], pretrained_weights=None) for sensor in config.sensors}
    plain_fleet = replace(fleet, encoders=encoders, relayed_logs=None, settings=None, revoked_keys=())
    withdrawn = {sensor: item.withdrawn for sensor, item in (config.encoder_histories or {}).items() if item.withdrawn}
    plain_config = replace(
        config,
        fleet=plain_fleet,
        earlier_fleets=(),
        published_fleet_count=0,
        served_digests=(),
        encoder_histories=None,
        replaced_settings=None,
    )
    return plain_config, compute_log_digests(fleet), withdrawn
