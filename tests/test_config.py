import pytest
from msgspec.structs import replace

from sheafmesh.config import (
    EncoderDefinition,
    InputError,
    Settings,
    apply_overrides,
    convert_table,
    format_toml,
    load_node_config,
    parse_address,
)
from tests.support import CONFIG


def test_configuration_survives_a_file_and_paths_become_relative_to_it(tmp_path):
    (tmp_path / "node.toml").write_text(format_toml(CONFIG), encoding="utf-8-sig")
    expected = replace(CONFIG, data_directory=str(tmp_path / "data"), identity_file=str(tmp_path / "identity.key"))
    assert load_node_config(tmp_path / "node.toml") == expected


@pytest.mark.parametrize(
    ("old_text", "new_text", "expected_message"),
    [
        ("beam_count = 4", "beam_count = -4", "beam_count = -4: Expected `int` >= 1"),
        ("beam_count = 4", "beams = 4", "unknown field `beams`"),
        ("beam_count = 4", "beam_count = ", "line 10"),
        ("beam_count = 4", "beam_count =\xa04", r"line 10.*: 'beam_count =\\xa04'"),
        ('"node-a"', '"n\xf6de"', "id = 'n\xf6de': expected an ASCII letter or digit, then up to 47 more"),
        ('"blockage"', '"weather"', "tasks: 'weather' is not one of the fleet's: beam, blockage"),
        ('"blockage"', '"beam"', "tasks: 'beam' occurs 2 times"),
        ('"position",', '"sonar",', "sensors: 'sonar' is not one of the fleet's"),
        ("peer_ids = []", 'peer_ids = ["b", "b"]', "shared_antenna_peer_ids: 'b' occurs 2 times"),
        ("peer_ids = []", 'peer_ids = ["node-a"]', "shared_antenna_peer_ids: 'node-a' is this node's own id"),
        ("peer_ids = []", 'peer_ids = "b"', "shared_antenna_peer_ids = 'b': Expected `array`"),
        ("epoch_unix_seconds = ", "epoch_unix_seconds = 1800000000000 # ", "expected seconds, not milliseconds"),
        ("epoch_unix_seconds = ", "epoch_unix_seconds = 0 # ", "use a later epoch"),
        ("round_seconds = 0.25", "round_seconds = inf", "round_seconds = inf"),
        ("    3,", "    -3,", r"encoders.radar: input_shape\[1\] = -3"),
        ("127.0.0.1:7400", "127.0.0.1", "listen_address = '127.0.0.1': expected host:port"),
        ("127.0.0.1:8000", "0.0.0.0:8000", "token_file is required"),
    ],
)
def test_bad_configuration_names_the_field_and_the_value(tmp_path, old_text, new_text, expected_message):
    (tmp_path / "node.toml").write_text(format_toml(CONFIG).replace(old_text, new_text), encoding="utf-8")
    with pytest.raises(InputError, match=f"node.toml: .*{expected_message}"):
        load_node_config(tmp_path / "node.toml")


def test_literals_are_read_in_any_letter_case_and_names_keep_theirs(tmp_path):
    text = format_toml(replace(CONFIG, id="Node-A"))
    (tmp_path / "node.toml").write_text(text.replace('"beam"', '"Beam"').replace('"log"', '"LOG"'))
    config = load_node_config(tmp_path / "node.toml")
    assert (config.id, config.tasks, config.settings) == ("Node-A", CONFIG.tasks, CONFIG.settings)


def test_optional_literal_is_read_in_any_letter_case():
    encoder = convert_table({"input_shape": [2], "normalization": "Auto"}, EncoderDefinition, "fleet.toml")
    assert encoder.normalization == "auto"


def test_overrides_convert_text_to_the_fields_types():
    settings = apply_overrides(Settings(), ["sheaf.mode=off", "storage.sample_limit_bytes = 5"])
    assert (settings.sheaf.mode, settings.storage.sample_limit_bytes) == ("off", 5)


@pytest.mark.parametrize(
    ("override", "expected_message"),
    [
        ("sheaf.mode=of", "sheaf.mode = 'of': expected one of .*procrustes"),
        ("sheaf.node=off", "among .*sheaf.mode"),
        ("sheaf.mode", "KEY=VALUE"),
    ],
)
def test_bad_override_is_named(override, expected_message):
    with pytest.raises(InputError, match=expected_message):
        apply_overrides(Settings(), [override])


def test_ipv6_address_needs_brackets():
    assert parse_address("[::1]:7400") == ("::1", 7400)
    with pytest.raises(InputError):
        parse_address("::1:7400")
