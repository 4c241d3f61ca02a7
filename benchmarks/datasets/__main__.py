"""Write a dataset directory, with its scenario files, from a public recording that you have downloaded.

    python -m benchmarks.datasets NAME SOURCE_DIRECTORY OUTPUT_DIRECTORY
    sheafmesh simulate OUTPUT_DIRECTORY/scenario.toml --output runs/NAME

DeepSense 6G is by A. Alkhateeb, G. Charan, T. Osman, A. Hredzak, N. Srinivas and colleagues (CC BY-NC-SA 4.0).
Raymobtime is by A. Klautau and colleagues at LASSE, UFPA.
"""

import argparse
import shutil
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from sheafmesh.testbed import deepsense

Arrays = dict[str, np.ndarray]
Sites = Iterator[tuple[str, Arrays, Arrays]]

TRAIN_SPLIT, TEST_SPLIT = 0, 2
PASSES_PER_NODE = 2
LIDAR_NODE_COUNT, LIDAR_ROW_STRIDE, LIDAR_ROWS_PER_NODE = 8, 700, 200
TEST_FRACTION = 0.2
SITE_TEST_FRACTION = 0.3


def select_rows(arrays: Arrays, rows: np.ndarray | slice) -> Arrays:
    return {name: array[rows] for name, array in arrays.items()}


def list_camera_sites(source_directory: Path) -> Sites:
    """DeepSense scenario 5: each site has two passes of the published training split, and the whole test split."""
    data = dict(np.load(source_directory / "data.npz"))
    arrays = {"camera": data["image"], "position": data["gps"], "beam": data["power"]}
    is_training = data["split"] == TRAIN_SPLIT
    passes = np.unique(data["seq"][is_training])
    for index in range(len(passes) // PASSES_PER_NODE):
        rows = is_training & np.isin(data["seq"], passes[index * PASSES_PER_NODE : (index + 1) * PASSES_PER_NODE])
        yield f"passes-{index}", select_rows(arrays, rows), select_rows(arrays, data["split"] == TEST_SPLIT)


def list_lidar_sites(source_directory: Path) -> Sites:
    """Raymobtime s010: each site has consecutive rows of the first four fifths, and is tested on the last fifth."""
    data = np.load(source_directory / "data.npz")
    arrays = {"lidar": data["lidar"], "position": data["pos"], "beam": data["beam"]}
    test = select_rows(arrays, slice(round((1 - TEST_FRACTION) * len(data["beam"])), None))
    for index in range(LIDAR_NODE_COUNT):
        first_row = index * LIDAR_ROW_STRIDE
        yield f"rows-{first_row:04}", select_rows(arrays, slice(first_row, first_row + LIDAR_ROWS_PER_NODE)), test


def list_deepsense_sites(source_directory: Path) -> Sites:
    """DeepSense scenarios 1, 3, 4 and 5, in time order: the last rows are the test set."""
    for path in sorted(source_directory.glob("scenario*.npz")):
        data = np.load(path)
        arrays = {"box": data["bbox"], "mask": data["mask"], "position": data["pos"], "beam": data["beam32"]}
        rows = np.argsort(data["row"]) if "row" in data else np.arange(len(data["beam32"]))
        train_rows, test_rows = np.split(rows, [round((1 - SITE_TEST_FRACTION) * len(rows))])
        yield path.stem, select_rows(arrays, train_rows), select_rows(arrays, test_rows)


def list_drive_sites(source_directory: Path) -> Sites:
    """The positions and powers of each DeepSense scenario, in time order: the last rows are the test set."""
    for number in deepsense.find_scenario_numbers(source_directory):
        site = deepsense.load_site(source_directory, number)
        arrays, row_count = {"position": site.positions_m, "beam": site.powers}, len(site.powers)
        train_rows, test_rows = np.split(np.arange(row_count), [round((1 - TEST_FRACTION) * row_count)])
        yield f"scenario{number}", select_rows(arrays, train_rows), select_rows(arrays, test_rows)


CONVERTERS = {
    "deepsense-drives": list_drive_sites,
    "deepsense5-camera": list_camera_sites,
    "raymobtime-lidar": list_lidar_sites,
    "deepsense-sites": list_deepsense_sites,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("name", choices=CONVERTERS)
    parser.add_argument("source_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    options = parser.parse_args()
    shutil.copytree(Path(__file__).parent / options.name, options.output_directory, dirs_exist_ok=True)
    shutil.copy(Path(__file__).parent / "recording_encoders.py", options.output_directory)
    for name, train, test in CONVERTERS[options.name](options.source_directory):
        directory = options.output_directory / "sites" / name
        directory.mkdir(parents=True, exist_ok=True)
        np.savez_compressed(directory / "train.npz", **train)
        np.savez_compressed(directory / "test.npz", **test)
        print(f"{directory}: {len(train['beam'])} training rows, {len(test['beam'])} test rows")


if __name__ == "__main__":
    main()
