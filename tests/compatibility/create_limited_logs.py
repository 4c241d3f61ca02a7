"""Stores the logs of a label stream with release 0.5.1: python create_limited_logs.py OUTPUT.json.xz

That release limited the served weights' movement by a lower averaging rate in an entry, applied the withheld rate in
later ones, and took fine snapshots. Each case is the first one that a simulated holder's disk has held.
"""

import hashlib
import lzma
import sys
from pathlib import Path

import msgspec

from sheafmesh.model.encoders import create_initial_weights, get_encoder_layout
from sheafmesh.sync.log.chain import Chain, replay_chain
from sheafmesh.sync.lowrank import FactorCodec
from sheafmesh.testbed.simulator.simulation import create_simulation

SENSOR = "position"
MAX_ROUND_COUNT = 300
CASE_COUNT = 5
GROUP = {
    "name": "n",
    "node_count": 6,
    "sensor_sets": [SENSOR],
    "task_sets": ["beam"],
    "sample_count_range": [30, 100],
    "sample_rate_per_round": 4,
}


def count_limited_entries(chain):
    return sum(entry.fields.progress.averaging_rule is not None for entry in chain.entries[1:])


def list_cases(chain):
    base, tip = chain.base.fields, chain.tip.fields
    is_limited = count_limited_entries(chain) >= 5
    conditions = {
        "limited rates after genesis": is_limited and not base.index,
        "limited rates after a fine snapshot": is_limited and base.is_snapshot_fine,
        "withheld rate at the tip": tip.withheld_rate > 0.1,
        "fine snapshot at the tip": chain.tip.is_snapshot and tip.is_snapshot_fine,
    }
    return [name for name, is_met in conditions.items() if is_met]


def describe_chain(chain, codec, initial_weights):
    replay = replay_chain(chain, None, codec, initial_weights)
    assert replay.rejected is None
    return {
        "records": chain.encode_changes(SENSOR, Chain()),
        "tip_index": chain.tip.index,
        "weights_sha256": hashlib.sha256(replay.replica.weights.tobytes()).hexdigest(),
        "served_weights_sha256": hashlib.sha256(replay.replica.served_weights.tobytes()).hexdigest(),
    }


def main():
    simulation = create_simulation(group=[GROUP], seed=1, round_count=MAX_ROUND_COUNT)
    host = simulation.hosts[0]
    layout = get_encoder_layout(host.config.fleet, SENSOR)
    codec, initial_weights = FactorCodec(layout), create_initial_weights(host.config.fleet, SENSOR)
    chains, previous = {}, Chain()
    for round_number in range(2, MAX_ROUND_COUNT):
        simulation.run_until(round_number)
        records = host.store.load_checkpoint().records
        chain = Chain.decode(SENSOR, {key[key.find(f"{SENSOR}/chain/") :]: data for key, data in records.items()})
        chains = dict.fromkeys(list_cases(chain), chain) | chains
        if chain.base.fields.is_snapshot_fine and chain.base.fields.parent == previous.tip.hash:
            # A holder that is one entry behind at its upgrade receives this entry, and computes the snapshot itself.
            chains.setdefault("fine snapshot entry from a peer", previous.append_entries(chain.entries))
        previous = chain
        if len(chains) == CASE_COUNT:
            break
    cases = {name: describe_chain(chain, codec, initial_weights) for name, chain in chains.items()}
    content = {"layout": layout, "initial_weights": initial_weights.astype("<f4").tobytes(), "cases": cases}
    Path(sys.argv[1]).write_bytes(lzma.compress(msgspec.json.encode(content)))
    print({name: (chain.base.index, chain.tip.index, count_limited_entries(chain)) for name, chain in chains.items()})


if __name__ == "__main__":
    main()
