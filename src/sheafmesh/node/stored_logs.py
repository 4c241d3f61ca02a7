"""Creates snapshots of the logs on a node's disk, for peers that need a replaced encoder (snapshot_search.py).

Invariant: a snapshot has only what peers could have received before the rollout: a log's weights, and the sheaf's
messages for them. LOCAL encoders and private logs have none.
"""

import logging
from collections.abc import Callable, Collection, Mapping
from functools import partial

import msgspec

from sheafmesh.config import NodeConfig
from sheafmesh.mesh.wire import MAX_PAYLOAD_BYTES
from sheafmesh.mixture.records import decode_selection, get_slot_keys
from sheafmesh.model.encoders import create_initial_weights, get_encoder_layout
from sheafmesh.node import checkpoint
from sheafmesh.node.definition import apply_definition, describe_model, get_log_ids, list_earlier_definitions
from sheafmesh.node.engines import STALKS
from sheafmesh.node.peer_definitions import encode_definition, get_definition_id
from sheafmesh.node.snapshot_search import LogSnapshot
from sheafmesh.sheaf.coupling import MESSAGE_OVERHEAD_BYTES, Sheaf
from sheafmesh.sheaf.messages import decode_message
from sheafmesh.sheaf.records import SHEAF_RECORD
from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.log.chain import replay_chain
from sheafmesh.sync.log.contributor import get_private_log_key
from sheafmesh.sync.log.served import decode_served_chain
from sheafmesh.sync.log.store import create_codec
from sheafmesh.sync.records import get_engine_digest, get_engine_records
from sheafmesh.sync.snapshot import decode_snapshot, encode_snapshot

_LINK_ID = "snapshot"

_logger = logging.getLogger(__name__)


class StoredLogs:
    """Follows the durable records of the engine and the sheaf, from a checkpoint's converted `records` on."""

    def __init__(self, config: NodeConfig, digests: Mapping[str, str], records: Mapping[str, bytes]) -> None:
        self._config = config
        self._definitions = [describe_model(config, digests), *checkpoint.list_definitions(records)]
        selection = decode_selection(records)
        # The record with the sections that rest on each log's encoder.
        self._sheaf_keys = dict.fromkeys(get_log_ids(self._definitions[0].digests).values(), SHEAF_RECORD)
        if (slot_id := selection.replaced_id) is not None:
            log_ids = get_log_ids(selection.slots[slot_id].digests).values()
            self._sheaf_keys = dict.fromkeys(log_ids, get_slot_keys(slot_id).sheaf) | self._sheaf_keys
        self._records: dict[str, bytes] = {}
        self._unusable_log_ids: set[int] = set()
        self.apply_changes(records)

    def apply_changes(self, changes: Mapping[str, bytes | None]) -> None:
        """Take the records of a durable commit."""
        if self._config.settings.encoder.sync == "log":
            items = {**self._records, **changes}.items()
            self._records = {
                key: value
                for key, value in items
                if value and (key in self._sheaf_keys.values() or get_engine_digest(key))
            }

    def has_log(self, log_id: int) -> bool:
        """Return whether `prepare_snapshots` may find the log, or the definition with that id."""
        log_ids = get_log_ids({digest: digest for digest in map(get_engine_digest, self._records) if digest})
        is_known = not {log_id, get_definition_id(log_id)}.isdisjoint(log_ids.values())
        return is_known and log_id not in self._unusable_log_ids

    def prepare_snapshots(self, log_ids: Collection[int]) -> Callable[[], dict[int, LogSnapshot | None]]:
        """Return the function, for the worker thread, that creates the snapshot of each log that has one."""
        create_snapshot = partial(self._create_snapshot, self._records)
        return lambda: {log_id: create_snapshot(log_id) for log_id in log_ids}

    def _create_snapshot(self, records: Mapping[str, bytes], log_id: int) -> LogSnapshot | None:
        matches = [
            (definition, sensor)
            for definition in (*self._definitions, *list_earlier_definitions(self._config))
            for sensor, own_id in get_log_ids(definition.digests).items()
            if own_id == log_id
        ]
        for definition in self._definitions:
            for sensor, own_id in get_log_ids(definition.digests).items():
                if get_definition_id(own_id) == log_id and (answer := encode_definition(definition, sensor)):
                    return answer
        for definition, sensor in matches:
            log_records = get_engine_records(records, definition.digests)
            try:
                fleet = apply_definition(self._config, definition).fleet
            except ValueError as error:
                _logger.info("node %s cannot pass on an earlier %s encoder: %s", self._config.id, sensor, error)
                continue
            if sensor in fleet.encoders and get_private_log_key(sensor) not in log_records:
                codec, weights = create_codec(get_encoder_layout(fleet, sensor)), create_initial_weights(fleet, sensor)
                replay = replay_chain(decode_served_chain(sensor, log_records), None, codec, weights, adds_points=False)
                evidence = replay.chain.tip.fields.ledger.label_count
                data = encode_snapshot(replay.replica, codec.layout, replay.chain.snapshot)
                return LogSnapshot(msgspec.msgpack.encode((data, self._encode_sections(records, log_id))), evidence)
        self._unusable_log_ids.add(log_id)
        return None

    def _encode_sections(self, records: Mapping[str, bytes], log_id: int) -> list[bytes]:
        """Return sheaf messages with all stored sections that rest on the log's encoder."""
        state = records.get(self._sheaf_keys.get(log_id, ""))
        payloads: list[bytes] = []
        sheaf, keys = _create_sheaf(self._config, state), set[object]()
        while True:
            sheaf.start_round(len(payloads), {_LINK_ID: b""}, {})
            payload = sheaf.build_messages(MESSAGE_OVERHEAD_BYTES + MAX_PAYLOAD_BYTES).get(_LINK_ID)
            if not payload or (new_keys := {item.key for item in decode_message(payload).projections}) <= keys:
                return payloads
            keys |= new_keys
            payloads.append(payload)


def decode_log_snapshot(config: NodeConfig, sensor: str, snapshot: LogSnapshot) -> tuple[FloatArray, bytes]:
    """Return the weights, and the sheaf's state, which is empty without sections. Raise `ValueError` if invalid."""
    data, payloads = msgspec.msgpack.decode(snapshot.data, type=tuple[bytes, list[bytes]])
    sheaf = _create_sheaf(config, None)
    for payload in payloads:
        sheaf.start_round(0, {_LINK_ID: b""}, {_LINK_ID: payload})
    weights = decode_snapshot(data, get_encoder_layout(config.fleet, sensor)).served_weights
    return weights, sheaf.encode_state() if payloads else b""


def _create_sheaf(config: NodeConfig, state: bytes | None) -> Sheaf:
    return Sheaf(config, STALKS[config.settings.sheaf.mode], state, 0, {})
