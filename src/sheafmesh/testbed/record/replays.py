"""Restores the models of many checkpoints. Holders store the same log, so each of its entries is applied only once."""

import hashlib
from collections.abc import Mapping

from sheafmesh.config import NodeConfig
from sheafmesh.model.encoders import create_initial_weights, get_encoder_layout
from sheafmesh.model.state import ModelState
from sheafmesh.node.checkpoint import convert_records, restore_encoders, restore_selected_model
from sheafmesh.node.definition import compute_encoder_digests
from sheafmesh.storage.types import Checkpoint, FloatArray
from sheafmesh.sync.log.chain import Chain, Replay, replay_chain
from sheafmesh.sync.log.served import decode_served_chain
from sheafmesh.sync.log.store import create_codec, put_item
from sheafmesh.sync.records import get_engine_records

MAX_REPLAYS_PER_ENCODER = 6


class ModelRestorer:
    """Returns the results of `restore_model`, from the latest replay that has the same snapshot and entries."""

    def __init__(self) -> None:
        self._replays: dict[str, dict[tuple[bytes, bytes], Replay]] = {}

    def restore_model(self, config: NodeConfig, checkpoint: Checkpoint) -> ModelState | None:
        """Return the model that the checkpoint's selection names, or None if it has no trained heads."""
        digests = compute_encoder_digests(config.fleet)
        records = convert_records(config, digests, checkpoint)
        return restore_selected_model(config, digests, records, self.restore_encoders(config, records))

    def restore_encoders(self, config: NodeConfig, records: Mapping[str, bytes]) -> dict[str, FloatArray]:
        """Return the node's copies of the shared encoders, whether or not they serve."""
        digests = compute_encoder_digests(config.fleet)
        if config.settings.encoder.sync != "log":
            return restore_encoders(config, digests, records)
        engine_records = get_engine_records(records, digests)
        return {
            sensor: self._restore_weights(config, sensor, digests[sensor], decode_served_chain(sensor, engine_records))
            for sensor in config.sensors
        }

    def _restore_weights(self, config: NodeConfig, sensor: str, digest: str, chain: Chain) -> FloatArray:
        replays = self._replays.setdefault(digest, {})
        # A faulty holder may store other weights under the same entry.
        base_key = chain.base.hash + hashlib.sha256(chain.snapshot).digest()
        keys = [(base_key, entry.hash) for entry in reversed(chain.entries)]
        previous = next((replays[key] for key in keys if key in replays), None)
        codec = create_codec(get_encoder_layout(config.fleet, sensor))
        weights, points = create_initial_weights(config.fleet, sensor), previous.points if previous else ()
        replay = replay_chain(chain, previous, codec, weights, points)
        return put_item(replays, keys[0], replay, MAX_REPLAYS_PER_ENCODER).replica.served_weights
