"""Restores the models of many checkpoints. Holders store the same log, so each of its entries is applied only once."""

import hashlib

from sheafmesh.config import NodeConfig
from sheafmesh.model.encoders import create_initial_weights, get_encoder_layout
from sheafmesh.model.state import ModelState
from sheafmesh.node.checkpoint import convert_records, restore_model, restore_selected_model
from sheafmesh.node.definition import compute_encoder_digests
from sheafmesh.storage.types import Checkpoint, FloatArray
from sheafmesh.sync.log.chain import Chain, Replay, replay_chain
from sheafmesh.sync.log.store import create_codec
from sheafmesh.sync.records import get_engine_records

MAX_REPLAYS_PER_ENCODER = 6


class ModelRestorer:
    """Returns the results of `restore_model`, from the latest replay that has the same snapshot and entries."""

    def __init__(self) -> None:
        self._replays: dict[str, dict[tuple[bytes, bytes], Replay]] = {}

    def restore_model(self, config: NodeConfig, checkpoint: Checkpoint) -> ModelState | None:
        """Return the model that the checkpoint's selection names, or None if it has no trained heads."""
        if config.settings.encoder.sync != "log":
            return restore_model(config, checkpoint)
        digests = compute_encoder_digests(config.fleet)
        records = convert_records(config, digests, checkpoint)
        engine_records = get_engine_records(records, digests)
        encoders = {
            sensor: self._restore_weights(config, sensor, digests[sensor], Chain.decode(sensor, engine_records))
            for sensor in config.sensors
        }
        return restore_selected_model(config, digests, records, encoders)

    def _restore_weights(self, config: NodeConfig, sensor: str, digest: str, chain: Chain) -> FloatArray:
        replays = self._replays.setdefault(digest, {})
        # A faulty holder may store other weights under the same entry.
        base_key = chain.base.hash + hashlib.sha256(chain.snapshot).digest()
        keys = [(base_key, entry.hash) for entry in reversed(chain.entries)]
        previous = next((replays[key] for key in keys if key in replays), None)
        codec = create_codec(get_encoder_layout(config.fleet, sensor))
        weights, points = create_initial_weights(config.fleet, sensor), previous.points if previous else ()
        replays[keys[0]] = replay = replay_chain(chain, previous, codec, weights, points)
        if len(replays) > MAX_REPLAYS_PER_ENCODER:
            del replays[next(iter(replays))]
        return replay.replica.served_weights
