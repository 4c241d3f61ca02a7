"""Site parameters of the synthetic city: an area's mean, plus a smooth field over the area, plus per-node noise."""

import zlib
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import ArrayLike, NDArray

BEAM_COUNT = 32
FIELD_LENGTH = 0.35  # Correlation length of the site fields, in area widths.
FIELD_WAVE_COUNT = 48

# Each parameter's (mean, standard deviation between areas, of the field, per node). Draws are clipped at 2 deviations.
PARAMETER_DISTRIBUTIONS = {
    "yaw_rad": (0.0, 0.16, 0.11, 0.0),
    "antenna_offset_m": (0.0, 0.8, 0.5, 0.1),
    "road_distance_m": (12.0, 0.8, 0.5, 0.2),
    "wall_distance_m": (9.0, 1.0, 0.7, 0.2),
    "wall_reflectance": (0.12, 0.02, 0.01, 0.005),
    "obstacle_bearing": (0.0, 0.35, 0.22, 0.02),
}


@dataclass(frozen=True)
class SiteParameters:
    """One site. The sensors are at the origin and face a street that runs along the x axis.

    The antenna is `antenna_offset_m` along the street and turned by `yaw_rad`. A wall stands `wall_distance_m` behind
    the road. A fixed obstacle, which no sensor sees, shadows the antenna around x / y = `obstacle_bearing`.
    `codebook[i]` is the direction index of the vendor's beam i. `background_seed` selects the camera's background.
    """

    yaw_rad: float
    antenna_offset_m: float
    road_distance_m: float
    wall_distance_m: float
    wall_reflectance: float
    obstacle_bearing: float
    codebook: tuple[int, ...]
    background_seed: int


def create_rng(seed: int, *names: str) -> np.random.Generator:
    """Return the random stream that `seed` and `names` identify."""
    return np.random.default_rng([seed % 2**32, *(zlib.crc32(name.encode()) for name in names)])


def draw_sites(
    seed: int,
    area_name: str,
    positions: ArrayLike,
    yaw_noise_rad: float,
    codebook_count: int,
    node_ids: Sequence[str],
) -> list[SiteParameters]:
    """Return the site of each node at `positions`, (nodes, 2) in the area's unit square.

    The area's mean and fields depend on (`seed`, `area_name`) only. A node's noise, misalignment and vendor depend on
    (`seed`, node id) only, so a bus keeps them when it moves.
    """
    means, area_deviations, field_deviations, node_deviations = np.array(list(PARAMETER_DISTRIBUTIONS.values())).T
    area_rng = create_rng(seed, "area", area_name)
    area_values = means + area_deviations * area_rng.normal(size=len(means)).clip(-2, 2)
    points = np.asarray(positions, dtype=np.float64).reshape(-1, 2)
    fields = np.stack([_draw_field(points, area_rng) for _ in means], axis=1).clip(-2, 2)
    sites = []
    for node_id, field_values in zip(node_ids, fields, strict=True):
        rng = create_rng(seed, "site", node_id)
        values = area_values + field_deviations * field_values
        values += node_deviations * rng.normal(size=len(means)).clip(-2, 2)
        parameters = dict(zip(PARAMETER_DISTRIBUTIONS, values.tolist(), strict=True))
        parameters["yaw_rad"] += yaw_noise_rad * rng.normal()
        background_seed = int(rng.integers(2**32))
        codebook = _draw_codebook(seed, int(rng.integers(codebook_count)))
        sites.append(SiteParameters(**parameters, codebook=codebook, background_seed=background_seed))
    return sites


def interpolate_sites(start: SiteParameters, end: SiteParameters, fraction: float) -> SiteParameters:
    """Move the geometry of `start` by `fraction` of the way to `end`. The codebook and background stay."""
    values = {
        name: (1 - fraction) * getattr(start, name) + fraction * getattr(end, name) for name in PARAMETER_DISTRIBUTIONS
    }
    return replace(start, **values)


def _draw_field(points: NDArray[np.float64], rng: np.random.Generator) -> NDArray[np.float64]:
    """Evaluate a unit-variance Gaussian random field at `points`, as a sum of random plane waves."""
    frequencies = rng.normal(size=(2, FIELD_WAVE_COUNT)) / FIELD_LENGTH
    phases = rng.uniform(0, 2 * np.pi, FIELD_WAVE_COUNT)
    return np.asarray(np.cos(points @ frequencies + phases).sum(axis=1) * np.sqrt(2 / FIELD_WAVE_COUNT))


def _draw_codebook(seed: int, vendor_index: int) -> tuple[int, ...]:
    """Return a vendor's beam ordering. Vendor 0 numbers its beams from left to right."""
    if vendor_index == 0:
        return tuple(range(BEAM_COUNT))
    return tuple(create_rng(seed, "codebook", str(vendor_index)).permutation(BEAM_COUNT).tolist())
