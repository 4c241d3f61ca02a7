"""`sheafmesh upgrade`, and nodes whose custom encoder an earlier release has trained."""

import shutil
import tomllib
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy
import tomli_w
from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from sheafmesh.config import InputError, load_fleet_definition, load_node_config
from sheafmesh.data.stage import Frame, encode_scale
from sheafmesh.migrations import database
from sheafmesh.migrations.database import open_store
from sheafmesh.migrations.fleets import upgrade_config, upgrade_fleet
from sheafmesh.node.definition import compute_encoder_digests, describe_model
from sheafmesh.storage.types import Commit, SampleBatch
from tests.storage.old_formats import downgrade_database

FRAME = Frame(np.full((1, 1), 5.0), np.full((1, 1), 3.0)).encode_state()
FIRST_STEP = {"factory": "tests.model.test_required_declarations:FirstStep"}
LOGARITHM, SCALE = (FIRST_STEP | {"arguments": {"kind": kind}} for kind in ("logarithm", "scale"))
PLAIN = {"factory": "tests.model.idioms:Plain"}
UNEVEN_SCALES = np.array([1.5, 1e-3, 1e-3])  # Together the columns have unit range.


def enroll_fleet(run_command, radar, **fields):
    """Return the path of the `node.toml` of a node with radar."""
    table = tomllib.loads((path := Path("fleet/fleet.toml")).read_text()) | fields
    table["encoders"]["radar"] |= radar
    path.write_text(tomli_w.dumps(table))
    run_command("enroll fleet inventory.csv")
    return Path("fleet/nodes/roof/node.toml")


def store_earlier_model(node_path, state, reading_scale=1000, converted_scaling=None, version=5):
    """Write the records from which an upgrade reads the scaling, and return the logs' digests.

    The definition has the fleet's format, or is that which 0.5.0 stored with `converted_scaling`.
    """
    config = load_node_config(node_path)
    converted = replace(config, fleet=upgrade_fleet(config.fleet, {"radar": converted_scaling or {}}))
    definition = describe_model(converted, digests := compute_encoder_digests(converted.fleet))
    if not converted_scaling:
        encoders = {sensor: config.fleet.encoders[sensor] for sensor in config.sensors}
        definition = replace(definition, encoders=encoders, format_version=config.fleet.format_version)
    private = {"beam": np.zeros(1, np.float32)} | ({} if state is None else {"input/radar": state})
    records = {"definition": encode(definition), "private": safetensors.numpy.save(private)}
    readings = reading_scale * np.random.default_rng(0).normal(size=(64, 2, 3))
    labels = np.eye(config.beam_count, dtype=np.float32)[np.arange(64) % config.beam_count]
    inputs = {"radar": readings, "position": np.ones((64, 2))}
    with open_store(config) as store:
        store.add_samples(list(map(str, range(64))), SampleBatch(inputs, {"beam": labels}))
        store.write_commit(Commit(1, records, ()))
        if version < 5:
            downgrade_database(store, version)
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
        pytest.param(PLAIN, None, UNEVEN_SCALES, ("none", None), id="raw readings were chosen"),
        pytest.param(PLAIN, None, 1000, ("auto", None), id="the readings arrived after the last fit"),
        pytest.param(PLAIN, None, np.nan, ("auto", None), id="the sensor has no reading"),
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


def get_scaling(node_path):
    encoder = upgrade_config(load_node_config(node_path)).fleet.encoders["radar"]
    return encoder.normalization, encoder.input_scale


@pytest.mark.parametrize("converted_scaling", [None, {"normalization": "none"}], ids=["0.4.0", "0.5.0"])
def test_sensor_without_readings_has_no_choice_and_follows_the_declaration(run_command, converted_scaling):
    node_path = enroll_fleet(run_command, SCALE, format_version=4)
    store_earlier_model(node_path, None, np.nan, converted_scaling)
    assert "only a trained node" in run_command("upgrade fleet", 2)

    run_command("upgrade fleet --normalization radar=auto --input-scale radar=4")

    assert get_scaling(node_path) == ("auto", 4)


def test_readings_that_needed_no_change_declare_no_scaling_for_other_nodes(run_command):
    node_path = enroll_fleet(run_command, SCALE, format_version=4)
    store_earlier_model(node_path, None, reading_scale=1)
    assert get_scaling(node_path) == ("none", None)

    assert "--normalization radar=auto|none" in run_command("upgrade fleet", 2)


def test_raw_readings_that_release_0_5_0_gave_a_plain_encoder_are_normalised_again(run_command):
    node_path = enroll_fleet(run_command, PLAIN, format_version=4)
    store_earlier_model(node_path, None, 1000, {"normalization": "none"})

    assert get_scaling(node_path) == ("auto", None)


@pytest.mark.parametrize("converted_scaling", [None, {"normalization": "none"}])
def test_raw_readings_stay_if_the_hooks_of_an_earlier_release_missed_the_first_layer(run_command, converted_scaling):
    radar = {"factory": "tests.migrations.test_encoders:UnhookedEncoder", "arguments": {"kind": "functional"}}
    node_path = enroll_fleet(run_command, radar, format_version=3)
    store_earlier_model(node_path, None, 1000, converted_scaling)

    assert get_scaling(node_path) == ("none", None)


def test_options_correct_a_converted_fleet_and_replace_a_stored_choice_only_on_request(run_command):
    node_path = enroll_fleet(run_command, SCALE, format_version=4)
    digests = store_earlier_model(node_path, None, 1000)
    run_command("upgrade fleet")

    for options, expected in (("", "none"), ("--replace-stored", "auto")):
        run_command(f"upgrade fleet --normalization radar=auto {options}")
        assert load_node_config(node_path).fleet.encoders["radar"].normalization == "auto"
        assert get_scaling(node_path) == (expected, None)
        assert compute_encoder_digests(upgrade_config(load_node_config(node_path)).fleet) == digests
    assert "needs --normalization" in run_command("upgrade fleet --replace-stored", 2)


@pytest.mark.parametrize("is_converted", [False, True])
@pytest.mark.parametrize("scale", [2.0**20, None], ids=["a factor", "the readings needed no change"])
def test_choice_outlasts_its_model(run_command, is_converted, scale):
    node_path = enroll_fleet(run_command, LOGARITHM, format_version=4)
    store_earlier_model(node_path, scale and encode_scale(scale), reading_scale=1)
    if is_converted:
        run_command("upgrade fleet --normalization radar=none --input-scale radar=4")
    assert get_scaling(node_path) == ("none", scale)

    shutil.rmtree(node_path.with_name("data"))

    assert get_scaling(node_path) == ("none", scale)


def test_choice_is_read_from_the_retained_model_of_an_open_rollout(run_command):
    node_path = enroll_fleet(run_command, LOGARITHM, format_version=4)
    store_earlier_model(node_path, encode_scale(2.0**20))
    with open_store(load_node_config(node_path)) as store:
        records = store.load_checkpoint().records
        retained = encode((decode(records["definition"]), records["private"]))
        store.write_commit(Commit(2, {"private": None, "previous/private": retained}, ()))

    assert get_scaling(node_path) == ("none", 2.0**20)


@pytest.mark.parametrize(("state", "expected"), [(FRAME, "auto"), (None, "none")])
def test_scaling_is_read_without_a_migration(run_command, monkeypatch, state, expected):
    node_path = enroll_fleet(run_command, SCALE, format_version=4)
    store_earlier_model(node_path, state, version=3)
    monkeypatch.setattr(database, "migrate_database", lambda *_: pytest.fail("a copy of the database was migrated"))

    assert get_scaling(node_path) == (expected, None)


def test_unreadable_database_is_not_taken_for_an_empty_one(run_command):
    node_path = enroll_fleet(run_command, PLAIN, format_version=4)
    store_earlier_model(node_path, FRAME)
    (node_path.parent / "data" / "node.sqlite").write_bytes(b"x" * 4096)

    with pytest.raises(InputError, match="is corrupt"):
        get_scaling(node_path)


@pytest.mark.parametrize("is_converted_twice", [False, True])
def test_edit_that_restores_a_replaced_definition_resumes_its_log(run_command, is_converted_twice):
    def enroll_sizes(hidden_sizes, **fields):
        node_path = enroll_fleet(run_command, {"arguments": {"hidden_sizes": hidden_sizes}}, **fields)
        return compute_encoder_digests(upgrade_config(load_node_config(node_path)).fleet)

    expected = [enroll_sizes(sizes, format_version=4) for sizes in ([8], [1])]
    for _ in range(1 + is_converted_twice):
        run_command("upgrade fleet")

    assert [enroll_sizes(sizes) for sizes in ([8], [1])] == expected


def test_replaced_definition_without_its_factory_or_its_scaling_does_not_block_the_conversion(run_command):
    node_path = enroll_fleet(run_command, SCALE, format_version=4)
    enroll_fleet(run_command, LOGARITHM)
    (earlier_path,) = node_path.parent.glob("fleet.earlier-*.toml")
    content = earlier_path.read_text()
    earlier_path.with_name("fleet.earlier-0.toml").write_text(content.replace("FirstStep", "Removed"))

    run_command("upgrade fleet --normalization radar=none --input-scale radar=1024")

    assert (get_scaling(node_path), earlier_path.read_text()) == (("none", 1024), content)


def test_enroll_refuses_an_encoder_of_angles_until_it_declares_its_readings(run_command):
    table = tomllib.loads((path := Path("fleet/fleet.toml")).read_text())
    factory = "tests.model.test_required_declarations:FeatureEncoder"
    table["encoders"]["radar"] |= {"factory": factory, "arguments": {"kind": "sine"}}
    path.write_text(tomli_w.dumps(table))

    assert "takes its readings for angles" in run_command("enroll fleet inventory.csv", 2)
    assert enroll_fleet(run_command, {"normalization": "none"}).exists()


def test_new_fleet_is_refused_until_it_has_its_declarations(run_command):
    table = tomllib.loads((path := Path("fleet/fleet.toml")).read_text())
    table["encoders"]["radar"] |= SCALE
    path.write_text(tomli_w.dumps(table))

    assert "Converted 0 files" in run_command("upgrade fleet")
    assert 'declare normalization = "none"' in run_command("enroll fleet inventory.csv", 2)

    config = load_node_config(enroll_fleet(run_command, {"normalization": "none"}))
    assert upgrade_config(config) == config


@pytest.mark.parametrize("start_count", [0, 2])
def test_scaling_that_release_0_5_0_guessed_on_a_wiped_node_yields_to_the_declaration(run_command, start_count):
    node_path = enroll_fleet(run_command, SCALE, format_version=4)
    store_earlier_model(node_path, None, 1000, {"normalization": "none"})
    for _ in range(start_count):
        assert get_scaling(node_path) == ("none", None)

    run_command("upgrade fleet --normalization radar=auto")

    assert get_scaling(node_path) == ("auto", None)


def test_choice_that_release_0_5_0_converted_outlasts_a_declaration_of_its_guess(run_command):
    node_path = enroll_fleet(run_command, SCALE, format_version=4)
    store_earlier_model(node_path, FRAME, 1000, {"normalization": "auto"})

    run_command("upgrade fleet --normalization radar=none")

    assert get_scaling(node_path) == ("auto", None)


def test_choice_of_release_0_4_0_that_equals_the_guess_stays_after_its_conversion(run_command):
    node_path = enroll_fleet(run_command, SCALE, format_version=4)
    store_earlier_model(node_path, None)
    config = upgrade_config(load_node_config(node_path))
    with open_store(config) as store:
        definition = describe_model(config, compute_encoder_digests(config.fleet))
        store.write_commit(Commit(2, {"definition": encode(definition)}, ()))

    run_command("upgrade fleet --normalization radar=auto")

    assert get_scaling(node_path) == ("none", None)
