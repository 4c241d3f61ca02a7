"""Lone nodes that serve each source, and trained fleets."""

from functools import partial

import msgspec
import pytest

from sheafmesh.mixture import selection, stacking
from sheafmesh.mixture.records import store_selection
from sheafmesh.mixture.selection import Origin, Selection, Slot
from sheafmesh.model import served_head
from sheafmesh.node import local_model
from sheafmesh.node.saved_model import PinnedModel, encode_slot_heads, encode_slot_model, save_model
from sheafmesh.storage.types import Commit
from sheafmesh.sync.log.engine import LogEngine
from tests.node.lone_node import LoneNode, change_fleet
from tests.node.rollout_fleet import Fleet
from tests.node.test_slots import FULL_ROUND, create_pair
from tests.suite.forked_fixtures import create_forked_fixture
from tests.sync.log.support import run_round

trained_fleet = create_forked_fixture("trained_fleet", Fleet)


def stop_log_training(monkeypatch):
    finish_training = LogEngine.finish_training
    monkeypatch.setattr(LogEngine, "finish_training", lambda self, _, time: finish_training(self, {}, time))


def train_node(sources):
    """Return a configuration and a checkpoint that serves `sources`. SHARED is untrained unless it serves alone."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(local_model, "LOCAL", local_model.LocalParameters())  # A test may have changed it.
        if sources == "local":
            stop_log_training(monkeypatch)
        lone = LoneNode()
        served = lone.run_rounds(100 if sources == "local" else 30)[-1]
        stop_log_training(monkeypatch)
        saved = save_model(lone.config, served)
        if sources == "lost_branch":  # The winning log is untrained.
            changes = dict.fromkeys(key for key in lone.store.load_checkpoint().records if key.startswith("encoder/"))
            digests, weights = saved.definition.digests, {"beam": {"": 0.5}}
            slot = Slot(round=saved.round, origin=Origin.DISCONTINUITY, digests=digests, weights=weights)
            changes |= store_selection({}, Selection(slots={1: slot})) | encode_slot_model(1, saved, b"")
            changes |= encode_slot_heads(1, saved.definition, served.model.private)
            lone.store.write_commit(Commit(served.round + 1, changes, ()))
        elif sources == "pinned":
            lone.node.set_pinned_model(PinnedModel.restore(lone.config, msgspec.msgpack.encode(saved)))
            lone.run_rounds(2)
        lone.restart_node(change_fleet(lone.config, seed=int(sources in ("retained", "pinned"))))
        assert "+".join(lone.run_rounds(4)[-1].sources) == sources.replace("lost_branch", "shared+retained")
    return lone.config, lone.store.load_checkpoint()


@pytest.fixture
def start_node(monkeypatch, load_shared_result):
    """Return a function that starts a trained node. No log learns anything afterwards, so each new encoder is worse."""
    monkeypatch.setattr(served_head, "compute_source_weights", lambda *_: {})  # A kernel head would hide the encoder.

    def start_trained_node(sources):
        lone = LoneNode(*load_shared_result(f"lone-node-{sources}", partial(train_node, sources)))
        stop_log_training(monkeypatch)
        return lone

    return start_trained_node


def keep_prior_weights(monkeypatch):
    """Keep the weights even, as on a node whose rows and evidence cannot tell the models apart."""
    monkeypatch.setattr(selection, "_compute_prior", lambda *_: 1.0)
    monkeypatch.setattr(stacking, "PRIOR_ROW_COUNT", 10**6)


@pytest.fixture
def prior_weights(monkeypatch):
    keep_prior_weights(monkeypatch)


def train_pair():
    """Return `create_pair` under `prior_weights`, once its small node has all its members."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        keep_prior_weights(monkeypatch)
        run_round(simulation := create_pair(), FULL_ROUND)
    return simulation


trained_pair = create_forked_fixture("trained_pair", train_pair)


@pytest.fixture
def no_peer_definitions(monkeypatch):
    """No factory counts as built in, so that no node gets a replaced definition from a holder."""
    monkeypatch.setattr("sheafmesh.node.peer_definitions._FACTORIES", {})
