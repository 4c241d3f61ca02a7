"""`version_1_chains.json` was written by the first release: one log at entries 4, 64 (a snapshot entry) and 70.

Its steps have 4 contributors of total weight 60, which is at least 900 labels.
"""

import hashlib
from pathlib import Path

import msgspec
import pytest

from sheafmesh.migrations.first_logs import convert_log
from sheafmesh.sync.log.builder import FORCED_SNAPSHOT_INTERVAL
from sheafmesh.sync.log.chain import Chain, replay_chain
from sheafmesh.sync.log.entry import GENESIS, Entry, EntryFields
from sheafmesh.sync.log.order import BranchOrder
from sheafmesh.sync.lowrank import FactorCodec
from sheafmesh.sync.quantization import generate_uniform_noise


class StoredChain(msgspec.Struct):
    served_weights_sha256: str
    records: dict[str, bytes]


CODEC = FactorCodec(((12, 20), (1, 12), (3, 4)))
INITIAL_WEIGHTS = generate_uniform_noise("initial", CODEC.parameter_count)
STORED_CHAINS = msgspec.json.decode(
    (Path(__file__).parent / "version_1_chains.json").read_bytes(), type=dict[int, StoredChain]
)


def load_radar_chain(records):
    return Chain.decode("radar", convert_log("radar", records, CODEC, INITIAL_WEIGHTS))


@pytest.mark.parametrize("index", STORED_CHAINS)
def test_migration_keeps_the_served_weights_and_runs_once(index):
    stored = STORED_CHAINS[index]
    records = convert_log("radar", stored.records, CODEC, INITIAL_WEIGHTS)
    assert convert_log("radar", records, CODEC, INITIAL_WEIGHTS) == records
    assert not records.keys() & stored.records.keys()
    weights = replay_chain(Chain.decode("radar", records), None, CODEC, INITIAL_WEIGHTS).replica.served_weights
    assert hashlib.sha256(weights.tobytes()).hexdigest() == stored.served_weights_sha256


def test_migrated_chain_outranks_a_long_log_without_labels():
    young, trained = (load_radar_chain(STORED_CHAINS[index].records).tip for index in (4, 70))
    empty = Entry.create(EntryFields(index=10**6, origin=0, support=10**6, term=50))
    keys = [BranchOrder().compute_key(entry.summary) for entry in (GENESIS, empty, young, trained)]
    assert keys[0] < keys[1] < keys[2] < keys[3]
    assert trained.fields.progress.evidence == pytest.approx(900)


@pytest.mark.parametrize("index", STORED_CHAINS)
def test_first_entry_after_a_migration_is_due_for_a_snapshot(index):
    base = load_radar_chain(STORED_CHAINS[index].records).base
    assert not base.is_snapshot
    assert base.index + 1 - base.fields.snapshot_index >= FORCED_SNAPSHOT_INTERVAL
