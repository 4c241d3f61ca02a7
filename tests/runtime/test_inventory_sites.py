"""The inventory's columns for a site's location."""

import pytest

from sheafmesh.config import InputError, load_fleet_definition
from sheafmesh.runtime.fleet.coordinates import parse_coordinate
from sheafmesh.runtime.fleet.enrollment import create_fleet, enroll_nodes, read_enrolled_cells
from sheafmesh.runtime.fleet.inventory import read_inventory


@pytest.mark.parametrize(
    ("column", "cell", "expected"),
    [
        ("latitude", "33.421", 33.421),
        ("latitude", "-33,421", -33.421),
        ("latitude", "\u221233.5", -33.5),
        ("latitude", "33.5° s", -33.5),
        ("latitude", "N 33.5", 33.5),
        ("latitude", "33°30'36\"N", 33.51),
        ("latitude", "-0°30'", -0.5),
        ("longitude", "111.93 W", -111.93),
        ("longitude", "11.5E", 11.5),
        ("longitude", "1.115E+02", 111.5),
        ("longitude", "-.5", -0.5),
    ],
)
def test_coordinate_spellings_give_degrees(column, cell, expected):
    assert parse_coordinate("line 2", column, cell) == pytest.approx(expected)


@pytest.mark.parametrize("cell", ["91", "33 E", "-33 S", "33°61'", "334.212.345", "nan", "33 25", "north"])
def test_invalid_latitude_is_named(cell):
    with pytest.raises(InputError) as error:
        parse_coordinate("line 2", "latitude", cell)
    assert f"line 2: latitude = {cell!r}" in str(error.value)


def test_latitude_needs_longitude(tmp_path):
    path = tmp_path / "inventory.csv"
    path.write_text("id,address,sensors,tasks,neighbours,lat,lon\na,10.0.0.1,position,beam,,33.4,\n")
    with pytest.raises(InputError, match=r"line 2: latitude = '33\.4' needs a longitude"):
        read_inventory(path, None)


def test_enrollment_stores_locations(tmp_path):
    directory, path = tmp_path / "city", tmp_path / "inventory.csv"
    create_fleet(directory, {"name": "city", "epoch_unix_seconds": 0, "encoders": {"position": {"input_shape": [2]}}})
    path.write_text(
        "ID;Address;Sensors;Tasks;Neighbours;Lat;Lng;Area;Range (m)\n"
        "a;10.0.0.1;position;beam;b;48,137;11,575;Old Town;250\n"
        "b;10.0.0.2;position;beam;;;;;\n"
    )
    inventory = read_inventory(path, load_fleet_definition(directory / "fleet.toml"))
    assert inventory.nodes["a"].range_m == 250
    assert not inventory.ignored_columns
    enroll_nodes(directory, inventory)
    locations = {key: (row.latitude, row.longitude, row.area) for key, row in read_enrolled_cells(directory).items()}
    assert locations == {"a": (48.137, 11.575, "Old Town"), "b": (None, None, None)}
