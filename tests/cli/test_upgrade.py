"""`sheafmesh upgrade`, and nodes whose custom encoder an earlier release has trained."""

import tomllib
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy
import tomli_w
from msgspec.msgpack import encode

from sheafmesh.config import InputError, load_fleet_definition, load_node_config
from sheafmesh.data.stage import Frame, encode_scale
from sheafmesh.migrations.database import open_store
from sheafmesh.migrations.fleets import upgrade_config, upgrade_fleet
from sheafmesh.node.definition import compute_encoder_digests, describe_model
from sheafmesh.storage.types import Commit, SampleBatch

FRAME = Frame(np.full((1, 1), 5.0), np.full((1, 1), 3.0)).encode_state()
FIRST_STEP = {"factory": "tests.model.test_required_declarations:FirstStep"}
LOGARITHM, SCALE = (FIRST_STEP | {"arguments": {"kind": kind}} for kind in ("logarithm", "scale"))
PLAIN = {"factory": "tests.model.idioms:Plain"}


def enroll_fleet(run_command, radar, **fields):
    """Return the path of the `node.toml` of a node with radar."""
    table = tomllib.loads((path := Path("fleet/fleet.toml")).read_text()) | fields
    table["encoders"]["radar"] |= radar
    path.write_text(tomli_w.dumps(table))
    run_command("enroll fleet inventory.csv")
    return Path("fleet/nodes/roof/node.toml")


def store_earlier_model(node_path, state, reading_scale=1000):
    """Write the records from which an upgrade reads the scaling, as release 0.4.0 did. Return the logs' digests."""
    config = load_node_config(node_path)
    digests = compute_encoder_digests(upgrade_fleet(config.fleet, {"radar": {}}))
    private = {"beam": np.zeros(1, np.float32)} | ({} if state is None else {"input/radar": state})
    records = {"definition": encode(describe_model(config, digests)), "private": safetensors.numpy.save(private)}
    readings = reading_scale * np.random.default_rng(0).normal(size=(64, 2, 3))
    labels = np.eye(config.beam_count, dtype=np.float32)[np.arange(64) % config.beam_count]
    with open_store(config) as store:
        store.add_samples(list(map(str, range(64))), SampleBatch({"radar": readings}, {"beam": labels}))
        store.write_commit(Commit(1, records, ()))
    return digests


def read_files():
    return {path: path.read_bytes() for path in Path("fleet").rglob("*.toml")}


@pytest.mark.parametrize(
    ("radar", "state", "reading_scale", "expected"),
    [
        (LOGARITHM, encode_scale(2.0**20), 1000, ("none", 2.0**20)),
        (LOGARITHM, None, 1000, ("none", None)),
        (LOGARITHM, None, 1, ("none", None)),
        (SCALE, None, 1000, ("none", None)),
        (SCALE, np.concatenate([FRAME, np.full_like(FRAME[:1], 256)]), 1000, ("auto", 256)),
        (PLAIN, FRAME, 1000, ("auto", None)),
        pytest.param(PLAIN, None, 1000, ("none", None), id="raw readings were chosen"),
        pytest.param(PLAIN, None, 1, ("auto", None), id="the readings needed no change"),
    ],
)
def test_scaling_of_a_trained_node_becomes_the_declaration(run_command, radar, state, reading_scale, expected):
    node_path = enroll_fleet(run_command, radar, format_version=4, strict_input=True)
    digests = store_earlier_model(node_path, state, reading_scale)
    in_memory, files = upgrade_config(load_node_config(node_path)).fleet, read_files()

    assert "Would convert" in run_command("upgrade fleet --dry-run")
    assert read_files() == files
    run_command("upgrade fleet")

    for fleet in (in_memory, *map(load_fleet_definition, Path("fleet").rglob("fleet.toml"))):
        assert fleet.format_version == 5
        assert (fleet.encoders["radar"].normalization, fleet.encoders["radar"].input_scale) == expected
        assert compute_encoder_digests(fleet) == digests
    assert "Converted 0 files" in run_command("upgrade fleet")
    assert "replaced" not in run_command("enroll fleet inventory.csv")


def test_unit_of_a_logarithm_must_be_given_if_no_node_has_stored_it(run_command):
    node_path, files = enroll_fleet(run_command, LOGARITHM, format_version=4), read_files()
    with pytest.raises(InputError, match="only a trained node"):
        upgrade_config(load_node_config(node_path))

    assert "--input-scale radar=FACTOR" in run_command("upgrade fleet", 2)
    assert "'sonar' is not one of" in run_command(
        "upgrade fleet --normalization radar=none --normalization sonar=none", 2
    )
    assert "radar=raw" in run_command("upgrade fleet --normalization radar=raw", 2)
    assert read_files() == files
    run_command("upgrade fleet --normalization radar=none --input-scale radar=1024")

    encoder = upgrade_config(load_node_config(node_path)).fleet.encoders["radar"]
    assert (encoder.normalization, encoder.input_scale) == ("none", 1024)


def test_new_fleet_is_refused_until_it_has_its_declarations(run_command):
    table = tomllib.loads((path := Path("fleet/fleet.toml")).read_text())
    table["encoders"]["radar"] |= SCALE
    path.write_text(tomli_w.dumps(table))

    assert "Converted 0 files" in run_command("upgrade fleet")
    assert 'declare normalization = "none"' in run_command("enroll fleet inventory.csv", 2)

    config = load_node_config(enroll_fleet(run_command, {"normalization": "none"}))
    assert upgrade_config(config) == config
