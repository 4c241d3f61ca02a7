"""The earlier models, blends and rollouts of release 0.4.0 become slots with the same outputs."""

import zlib

import msgspec
import numpy as np
import pytest
from msgspec.msgpack import encode

from sheafmesh.migrations.models import upgrade_checkpoint, upgrade_saved_model
from sheafmesh.mixture.records import decode_selection
from sheafmesh.model.predictor import Predictor
from sheafmesh.model.state import ModelState
from sheafmesh.node.checkpoint import decode_definition, restore_model
from sheafmesh.node.saved_model import PinnedModel, encode_arrays
from sheafmesh.runtime.daemon.slot_file import SlotFile
from sheafmesh.storage.types import Checkpoint
from tests.node.lone_node import LoneNode, create_noisy_samples

MEMBER_WEIGHT = 0.2


@pytest.fixture(scope="module")
def trained():
    """A node's configuration, its records without the mixture, and four of its models, of which the last is current."""
    lone = LoneNode()
    models = [ModelState(item.model.encoders, item.model.private) for item in lone.run_rounds(5)[-4:]]
    records = lone.store.load_checkpoint().records
    return lone.config, {key: value for key, value in records.items() if key != "mixture"}, models


def describe_old_model(records, model, **fields):
    arrays = {"encoders": encode_arrays(model.encoders), "private": encode_arrays(model.private)}
    return {"round": 1, "definition": decode_definition(records), "score": None, "blend": None} | arrays | fields


def encode_old_members(records, member):
    saved = describe_old_model(records, member, private=encode_arrays({}))
    return encode([(saved, b"", {"radar": 500}, {"beam": 500}, 0, {"radar": (1, 1, 1)}, 0)])


def assert_outputs(config, model, member, halves):
    inputs = create_noisy_samples(config, 50, seed=2).inputs
    actual, *outputs = (Predictor(config).predict(item, "beam", inputs) for item in (model, member, *halves))
    expected = MEMBER_WEIGHT * outputs[0] + (1 - MEMBER_WEIGHT) * np.mean(outputs[1:], axis=0)

    np.testing.assert_allclose(actual, expected, atol=1e-5)
    assert not np.allclose(actual, outputs[-1], atol=1e-3)


@pytest.mark.parametrize("is_rollout_open", [False, True])
@pytest.mark.parametrize("is_blended", [False, True])
@pytest.mark.parametrize("model_fields", [{}, {"private": b""}], ids=["0.4.0", "0.3.0"])
def test_checkpoint_gives_the_same_outputs_and_keeps_training(trained, is_rollout_open, is_blended, model_fields):
    config, records, (member, earlier, retained, current) = trained
    selection = {"is_rollout_open": is_rollout_open, "blend_round_count": int(is_blended), "pre_trial_digests": {}}
    records = records | {
        "selection": encode(selection),
        "ensemble/members": encode_old_members(records, member),
        "ensemble/heads": encode([encode_arrays(member.private)]),
        "ensemble/weights": encode({"beam": MEMBER_WEIGHT}),
    }
    halves = [earlier] * is_blended + [retained if is_rollout_open else current]
    for suffix, model in zip(("", "/blend"), reversed(halves if is_rollout_open else halves[:-1]), strict=False):
        records |= {f"previous/model{suffix}": encode(describe_old_model(records, model, **model_fields))}
        records |= {f"previous/private{suffix}": encode((decode_definition(records), encode_arrays(model.private)))}

    upgraded = upgrade_checkpoint(config, Checkpoint(10, records))

    assert_outputs(config, restore_model(config, upgraded), member, halves)
    assert upgrade_checkpoint(config, upgraded).records == upgraded.records
    assert not [key for key in upgraded.records if key.startswith(("selection", "previous/", "ensemble/"))]
    lone = LoneNode(config, upgraded)
    assert lone.run_rounds(3)
    assert len(decode_selection(lone.store.load_checkpoint().records).slots) <= 2


def test_saved_model_gives_the_same_outputs(trained):
    config, records, (member, earlier, _, current) = trained
    private = {**member.private, "member_weight/beam": np.array([MEMBER_WEIGHT], np.float32)}
    arrays = {f"member/0/encoders/{key}": array for key, array in member.encoders.items()}
    arrays |= {f"member/0/private/{key}": array for key, array in private.items()} | dict(current.private)
    saved = describe_old_model(
        records, current, private=encode_arrays(arrays), blend=describe_old_model(records, earlier)
    )

    model = PinnedModel.restore(config, upgrade_saved_model(config, encode(saved))).model

    assert_outputs(config, model, member, [earlier, current])


def test_backup_beside_the_identity_is_read(trained, tmp_path):
    config, records, (member, *_) = trained
    body = encode_old_members(records, member)
    (tmp_path / "identity.key.models").write_bytes(zlib.crc32(body).to_bytes(4) + body)

    (saved,) = SlotFile(msgspec.structs.replace(config, identity_file=str(tmp_path / "identity.key"))).read_slots()

    assert (saved.slot.entry_ids, saved.slot.label_count) == ({"radar": (1, 1, 1)}, 500)
    np.testing.assert_equal(dict(saved.model.restore_state(config).encoders), dict(member.encoders))
