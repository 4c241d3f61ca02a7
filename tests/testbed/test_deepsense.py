import numpy as np
import pytest

from sheafmesh.config import InputError
from sheafmesh.testbed.deepsense import find_scenario_numbers, load_site

ROW_COUNT = 100
STATION = np.array([60.0, -111.9])


def write_scenario(directory, number=14, **changed_fields):
    """Write a vehicle that is 1e-4 degrees north of the station and moves east by 1e-6 degrees a sample."""
    fields = {
        "unit1_pwr_60ghz": np.random.default_rng(0).uniform(0.01, 0.3, (ROW_COUNT, 64)),
        "unit1_loc": np.tile(STATION, (ROW_COUNT, 1)),
        "unit2_loc": STATION + np.stack([np.full(ROW_COUNT, 1e-4), 1e-6 * np.arange(ROW_COUNT)], axis=1),
        "seq_index": np.arange(ROW_COUNT) // 10,
    } | changed_fields
    for name, values in fields.items():
        if values is not None:
            np.save(directory / f"scenario{number}_{name}_1-{ROW_COUNT}.npy", values)


def test_positions_resolve_centimetres(tmp_path):
    write_scenario(tmp_path)

    site = load_site(tmp_path, 14)

    np.testing.assert_allclose(site.positions_m[:, 0], 11.132, atol=1e-3)
    np.testing.assert_allclose(np.diff(site.positions_m[:, 1]), 0.05566, atol=1e-4)
    np.testing.assert_array_equal(site.powers.max(axis=1), 1)


def test_calibrated_positions_take_precedence(tmp_path):
    write_scenario(tmp_path, unit2_loc_cal=np.tile(STATION + np.array([2e-4, 0]), (ROW_COUNT, 1)))

    np.testing.assert_allclose(load_site(tmp_path, 14).positions_m[:, 0], 22.264, atol=1e-3)


def test_scenario_numbers_with_a_common_prefix_are_distinct(tmp_path):
    write_scenario(tmp_path, 14)
    write_scenario(tmp_path, 1, seq_index=np.full((ROW_COUNT, 1), 7.0))

    assert find_scenario_numbers(tmp_path) == [1, 14]
    assert set(load_site(tmp_path, 1).drive_ids) == {7}


def test_rows_with_missing_values_are_dropped_and_counted(tmp_path):
    powers = np.ones((ROW_COUNT, 64))
    powers[3, 5], powers[4] = np.nan, 0
    write_scenario(tmp_path, unit1_pwr_60ghz=powers)

    site = load_site(tmp_path, 14)

    assert (len(site.powers), len(site.positions_m), site.dropped_row_count) == (98, 98, 2)


@pytest.mark.parametrize(("kind", "expected_drive_count"), [("random", 10), ("drive", 6)])
def test_splits_partition_the_rows(tmp_path, kind, expected_drive_count):
    write_scenario(tmp_path)
    site = load_site(tmp_path, 14)

    parts = site.split_rows(kind, np.random.default_rng(0))

    assert [len(rows) for rows in parts] == [60, 20, 20]
    assert sorted(np.concatenate(parts)) == list(range(ROW_COUNT))
    assert len(set(site.drive_ids[parts[0]])) == expected_drive_count


def test_inputs_are_centred_on_the_training_rows_only(tmp_path):
    write_scenario(tmp_path)

    inputs = load_site(tmp_path, 14).build_samples(np.arange(50)).inputs["position"]

    np.testing.assert_allclose(inputs[:50].mean(axis=0), 0, atol=1e-5)
    assert inputs[50:, 1].mean() > 1


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"seq_index": None}, r"expected 1 file scenario14_seq_index_\*, got 0"),
        ({"unit2_loc": np.zeros((99, 2))}, r"unit2_loc_1-100.npy: shape \(99, 2\), expected \(100, 2\)"),
        ({"unit1_loc": np.array([{}])}, r"unit1_loc_1-100.npy: not a numeric array"),
        ({"unit1_pwr_60ghz": np.full((ROW_COUNT, 64), -70.0)}, "no row with positions and linear powers"),
    ],
)
def test_bad_file_is_named(tmp_path, fields, message):
    write_scenario(tmp_path, **fields)

    with pytest.raises(InputError, match=message):
        load_site(tmp_path, 14)


def test_directory_without_scenarios_is_refused(tmp_path):
    with pytest.raises(InputError, match="has no file named like"):
        find_scenario_numbers(tmp_path)
