"""`version_1_chains.json` was written by the first release: one log at entries 4, 64 (a snapshot entry) and 70.

Its steps have 4 contributors of total weight 60, which is at least 900 labels.
"""

import hashlib
from pathlib import Path

import msgspec
import pytest

from sheafmesh.sync.log.builder import FORCED_SNAPSHOT_INTERVAL
from sheafmesh.sync.log.chain import replay_chain
from sheafmesh.sync.log.entry import GENESIS, Entry, EntryFields
from sheafmesh.sync.log.migration import load_chain
from sheafmesh.sync.log.order import BranchOrder
from sheafmesh.sync.lowrank import FactorCodec
from sheafmesh.sync.quantization import generate_uniform_noise


class StoredChain(msgspec.Struct):
    served_weights_sha256: str
    records: dict[str, bytes]


CODEC = FactorCodec(((12, 20), (1, 12), (3, 4)))
INITIAL_WEIGHTS = generate_uniform_noise("initial", CODEC.parameter_count)
STORED_CHAINS = msgspec.json.decode(
    (Path(__file__).parent / "data" / "version_1_chains.json").read_bytes(), type=dict[int, StoredChain]
)


def load_radar_chain(records):
    return load_chain("radar", records, CODEC, INITIAL_WEIGHTS)


@pytest.mark.parametrize("index", STORED_CHAINS)
def test_migration_keeps_the_served_weights_and_runs_once(index):
    stored = STORED_CHAINS[index]
    chain, changes = load_radar_chain(stored.records)
    records = {key: value for key, value in (stored.records | changes).items() if value is not None}
    reloaded_chain, further_changes = load_radar_chain(records)
    assert not further_changes
    assert not records.keys() & stored.records.keys()
    for loaded_chain in (chain, reloaded_chain):
        weights = replay_chain(loaded_chain, None, CODEC, INITIAL_WEIGHTS).replica.served_weights
        assert hashlib.sha256(weights.tobytes()).hexdigest() == stored.served_weights_sha256


def test_migrated_chain_outranks_a_long_log_without_labels():
    young, trained = (load_radar_chain(STORED_CHAINS[index].records)[0].tip for index in (4, 70))
    empty = Entry.create(EntryFields(index=10**6, origin=0, support=10**6, term=50))
    keys = [BranchOrder().compute_key(entry.summary) for entry in (GENESIS, empty, young, trained)]
    assert keys[0] < keys[1] < keys[2] < keys[3]
    assert trained.fields.progress.evidence == pytest.approx(900)


@pytest.mark.parametrize("index", STORED_CHAINS)
def test_first_entry_after_a_migration_is_due_for_a_snapshot(index):
    base = load_radar_chain(STORED_CHAINS[index].records)[0].base
    assert not base.is_snapshot
    assert base.index + 1 - base.fields.snapshot_index >= FORCED_SNAPSHOT_INTERVAL
