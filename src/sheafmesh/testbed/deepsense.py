"""A loader for the position and beam power files of DeepSense 6G, as NumPy arrays in one directory.

The file names are those of Morais and Alkhateeb's position-aided beam prediction study (arXiv 2205.09054):
`scenario<N>_<field>_<first>-<last>.npy`. The data is not part of this project and has its own licence.
"""

import re
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import InputError
from sheafmesh.storage.types import FloatArray, SampleBatch

METRES_PER_DEGREE = 111_320.0
TRAINING_FRACTION = 0.6
TEST_FRACTION = 0.2
INPUT_SHAPE = (4,)
_FILENAME_PATTERN = re.compile(r"scenario(\d+)_(.+)_\d+-\d+\.npy", re.IGNORECASE)

Rows = NDArray[np.intp]
SplitKind = Literal["random", "drive"]


@dataclass(frozen=True)
class DeepSenseSite:
    """One scenario's usable samples, in recording order. `positions_m` is (north, east) from the base station."""

    positions_m: NDArray[np.float64]
    powers: FloatArray
    drive_ids: NDArray[np.int64]
    dropped_row_count: int

    def split_rows(self, kind: SplitKind, rng: np.random.Generator) -> tuple[Rows, Rows, Rows]:
        """Return the training, validation and test rows, 60/20/20 of the samples or of the drives, each ascending."""
        groups = np.arange(len(self.drive_ids)) if kind == "random" else self.drive_ids
        order = rng.permutation(np.unique(groups))
        if len(order) < 3:
            raise InputError(f"the {kind} split needs at least 3 samples or drives, got {len(order)}")
        test_count = max(round(TEST_FRACTION * len(order)), 1)
        training_count = min(round(TRAINING_FRACTION * len(order)), len(order) - test_count - 1)
        parts = np.split(order, [training_count, len(order) - test_count])
        training, validation, test = (np.flatnonzero(np.isin(groups, part)) for part in parts)
        return training, validation, test

    def build_samples(self, training_rows: Rows) -> SampleBatch:
        """Return all rows as samples of the sensor `position`: the offset and the direction from the base station.

        Each pair is centred and scaled on `training_rows`, a site calibration that uses no label.
        """
        directions = self.positions_m / np.linalg.norm(self.positions_m, axis=1, keepdims=True).clip(min=1e-6)
        columns = []
        for values in (self.positions_m, directions):
            centred = values - values[training_rows].mean(axis=0)
            columns.append(centred / max(np.sqrt(np.mean(centred[training_rows] ** 2)), 1e-6))
        return SampleBatch({"position": np.hstack(columns).astype(np.float32)}, {"beam": self.powers})


def find_scenario_numbers(directory: Path) -> list[int]:
    """Return the scenarios that have files in `directory`. Raise `InputError` if there is none."""
    numbers = sorted({number for number, _ in _list_files(directory)})
    if not numbers:
        raise InputError(f"{directory} has no file named like scenario1_unit1_pwr_60ghz_1-2422.npy")
    return numbers


def load_site(directory: Path, scenario_number: int) -> DeepSenseSite:
    """Load one scenario, with calibrated vehicle positions if it has them. Rows with missing values are dropped."""
    files = _list_files(directory)

    def load_field(*fields: str, column_count: int | None, row_count: int | None = None) -> NDArray[np.float64]:
        paths = next((files[key] for field in fields if (key := (scenario_number, field)) in files), [])
        if len(paths) != 1:
            raise InputError(f"{directory}: expected 1 file scenario{scenario_number}_{fields[-1]}_*, got {len(paths)}")
        return _load_table(paths[0], row_count, column_count)

    powers = load_field("unit1_pwr_60ghz", column_count=None)
    stations = load_field("unit1_loc", column_count=2, row_count=len(powers))
    vehicles = load_field("unit2_loc_cal", "unit2_loc", column_count=2, row_count=len(powers))
    drive_ids = load_field("seq_index", column_count=1, row_count=len(powers))
    is_usable = np.isfinite(np.hstack([powers, stations, vehicles, drive_ids])).all(axis=1)
    is_usable &= (powers.min(axis=1) >= 0) & (powers.max(axis=1) > 0)
    if not is_usable.any():
        raise InputError(f"{directory}: scenario {scenario_number} has no row with positions and linear powers")
    powers, stations, vehicles = powers[is_usable], stations[is_usable], vehicles[is_usable]
    # Subtract in float64: float32 resolves a longitude to only 0.7 m.
    positions_m = METRES_PER_DEGREE * (vehicles - stations)
    positions_m[:, 1] *= np.cos(np.radians(stations[:, 0]))
    return DeepSenseSite(
        positions_m,
        (powers / powers.max(axis=1, keepdims=True)).astype(np.float32),
        drive_ids[is_usable, 0].astype(np.int64),
        int((~is_usable).sum()),
    )


def _list_files(directory: Path) -> dict[tuple[int, str], list[Path]]:
    """Return the directory's files by (scenario number, field)."""
    if not directory.is_dir():
        raise InputError(f"{directory} is not a directory")
    files: dict[tuple[int, str], list[Path]] = {}
    for path in sorted(directory.iterdir()):
        if match := _FILENAME_PATTERN.fullmatch(path.name):
            files.setdefault((int(match[1]), match[2].lower()), []).append(path)
    return files


def _load_table(path: Path, row_count: int | None, column_count: int | None) -> NDArray[np.float64]:
    try:
        array = np.load(path, allow_pickle=False)
        table = np.asarray(array.reshape(len(array), -1), dtype=np.float64)
    except (OSError, EOFError, ValueError, TypeError) as error:
        raise InputError(f"{path}: not a numeric array with at least one row: {error}") from error
    expected_shape = (row_count or len(table), column_count or table.shape[1])
    if table.shape != expected_shape:
        raise InputError(f"{path}: shape {array.shape}, expected {expected_shape}")
    return table
