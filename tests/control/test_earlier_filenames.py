"""The names of the earlier definitions give their order, whatever the wall clock says."""

from msgspec.structs import replace

from sheafmesh.config import format_toml, load_fleet_definition
from sheafmesh.config.loading import list_earlier_fleet_paths
from sheafmesh.runtime.daemon import replaced_definition
from sheafmesh.runtime.fleet.earlier_fleets import keep_earlier_fleets
from tests.support import CONFIG

FUTURE_FILENAME = "fleet.earlier-29990101T000000.999999.toml"


def build_fleet(size):
    encoder = replace(CONFIG.fleet.encoders["position"], input_shape=(size,))
    return replace(CONFIG.fleet, encoders=CONFIG.fleet.encoders | {"position": encoder})


def list_sizes(directory):
    return [
        load_fleet_definition(path).encoders["position"].input_shape[0] for path in list_earlier_fleet_paths(directory)
    ]


def test_enrollment_appends_to_the_files_of_a_clock_that_was_ahead(tmp_path):
    (tmp_path / FUTURE_FILENAME).write_text(format_toml(build_fleet(2)))
    for size in (3, 4):
        (path := tmp_path / "fleet.toml").write_text(format_toml(build_fleet(size)))
        keep_earlier_fleets([path], build_fleet(size + 1))

    assert list_sizes(tmp_path) == [2, 3, 4]


def test_node_appends_to_the_files_of_a_clock_that_was_ahead(tmp_path):
    (tmp_path / FUTURE_FILENAME).write_text(format_toml(build_fleet(2)))
    config = replace(CONFIG, identity_file=str(tmp_path / "identity.key"))
    for size in (3, 4):
        replaced_definition._write_definition(config, build_fleet(size))

    assert list_sizes(tmp_path) == [2, 3, 4]
