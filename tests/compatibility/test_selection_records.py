"""Checkpoints from before the selection record: private copies among the heads, a previous model and a pin."""

import zlib

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from sheafmesh.migrations.models import upgrade_checkpoint
from sheafmesh.mixture.acceptance import Comparison
from sheafmesh.mixture.selection import Source
from sheafmesh.node import checkpoint
from sheafmesh.node.saved_model import encode_arrays, save_model
from sheafmesh.storage.memory import MemoryStore
from sheafmesh.storage.types import Commit
from tests.node.lone_node import fix_comparisons
from tests.node.test_sensor_changes import commit_round, start_node
from tests.support import CONFIG

SENSORS = ("radar", "position")
CHANGED_FLEET = replace(CONFIG.fleet, seed=CONFIG.fleet.seed + 1)


@pytest.mark.parametrize(
    ("key", "fleet", "expected_source"),
    [
        ("private", CONFIG.fleet, Source.LOCAL),
        ("private", CHANGED_FLEET, Source.RETAINED),
        ("previous/model", CHANGED_FLEET, Source.RETAINED),
        ("pinned", CONFIG.fleet, Source.PINNED),
    ],
)
def test_private_copy_keeps_serving_wherever_it_was_stored(key, fleet, expected_source, tmp_path, monkeypatch):
    fix_comparisons(monkeypatch, Comparison())  # The new encoders are as untrained as the copy.
    store = MemoryStore()
    config, node = start_node(store, SENSORS)
    commit_round(store, node)
    model, saved = node.served.model, save_model(config, node.served)
    copy = model.encoders["radar"] + 0.01
    private = encode_arrays({**model.private, "copy/radar": copy, "schedule/radar": np.array([50, 50, 0], np.float32)})
    records = {key: private if key == "private" else msgspec.msgpack.encode(replace(saved, private=private))}
    if key == "previous/model":
        commit_round(store, start_node(store, SENSORS, fleet=fleet)[1])
        records["previous/sheaf"] = b""
        records["previous/private"] = msgspec.msgpack.encode((saved.definition, private))
    store.write_commit(Commit(store.load_checkpoint().round, records | {"mixture": None, "serving": None}, ()))
    if key == "pinned":
        (tmp_path / "pinned.model").write_bytes(zlib.crc32(records[key]).to_bytes(4) + records[key])
    upgraded = upgrade_checkpoint(replace(config, fleet=fleet, data_directory=str(tmp_path)), store.load_checkpoint())
    store.write_commit(Commit(upgraded.round, upgraded.records, ()))

    config, node = start_node(store, SENSORS, fleet=fleet)
    restored = checkpoint.restore_model(config, store.load_checkpoint())
    node._rounds.resume_after(4)
    commit_round(store, node)

    assert node.served.sources == (expected_source,)
    for served in (restored, node.served.model, checkpoint.restore_model(config, store.load_checkpoint())):
        np.testing.assert_array_equal(served.encoders["radar"], copy)
        assert "copy/radar" not in served.private
