"""The logs that release 0.5.1 stored under its movement limit replay bit for bit. Never regenerate their file."""

import hashlib
import lzma
from pathlib import Path

import msgspec
import numpy as np
import pytest

from sheafmesh.sync.log.chain import Chain, replay_chain
from sheafmesh.sync.lowrank import FactorCodec


class StoredChain(msgspec.Struct):
    records: dict[str, bytes]
    tip_index: int
    weights_sha256: str
    served_weights_sha256: str


class StoredLogs(msgspec.Struct):
    """The output of `create_limited_logs.py`."""

    layout: tuple[tuple[int, int], ...]
    initial_weights: bytes
    cases: dict[str, StoredChain]


STORED_LOGS = msgspec.json.decode(
    lzma.decompress(Path(__file__).with_name("limited-logs-0.5.1.json.xz").read_bytes()), type=StoredLogs
)


@pytest.mark.parametrize("case", STORED_LOGS.cases)
def test_stored_chain_gives_the_same_weights(case):
    stored, initial_weights = STORED_LOGS.cases[case], np.frombuffer(STORED_LOGS.initial_weights, "<f4").copy()

    replay = replay_chain(
        Chain.decode("position", stored.records), None, FactorCodec(STORED_LOGS.layout), initial_weights
    )

    assert (replay.rejected, replay.chain.tip.index) == (None, stored.tip_index)
    assert hashlib.sha256(replay.replica.weights.tobytes()).hexdigest() == stored.weights_sha256
    assert hashlib.sha256(replay.replica.served_weights.tobytes()).hexdigest() == stored.served_weights_sha256
