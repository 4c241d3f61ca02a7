"""Write the inventory of a synthetic city, for `sheafmesh plan`.

    python -m benchmarks.city_inventories river 12000 --seed 1 > inventory.csv

Poles have a range of `--range-m` and log-uniform uplinks of 200 to 2,000 kbps. One site in `--rooftop-ratio` is a
rooftop, with five times the range and 1,000 to 2,000 kbps. Every shape has about 100 m between neighbouring sites.
"""

import argparse
import csv
import io
import math

import numpy as np

SPACING_M = 100
METRES_PER_DEGREE = 111_195
ORIGIN_DEGREES = (33.4, -111.9)
SENSOR_SETS = (
    "camera+position",
    "radar",
    "lidar+position",
    "radar+position",
    "camera+lidar",
    "lidar+radar",
    "position",
)
TASK_SETS = ("beam", "blockage", "beam+blockage")


def draw_square(count, rng):
    return rng.uniform(-0.5, 0.5, (count, 2))


def draw_corridor(count, rng):
    return draw_square(count, rng) * (4, 0.25)


def draw_streets(count, rng):
    """Sites stand along a grid of streets that are 300 m apart."""
    points, street_count = draw_square(count, rng), math.sqrt(count) / 3
    axes = rng.integers(2, size=count)
    points[np.arange(count), axes] = np.round(points[np.arange(count), axes] * street_count) / street_count
    return points


def draw_suburbs(count, rng):
    """A dense centre and six suburbs, each of which thins out at its edge."""
    angles = rng.uniform(0, math.tau, 6)
    centres = np.vstack([np.zeros((4, 2)), 0.5 * np.stack([np.cos(angles), np.sin(angles)], axis=1)])
    choices = rng.integers(len(centres), size=count)
    return centres[choices] + rng.normal(size=(count, 2)) * np.where(choices < 4, 0.18, 0.09)[:, None]


def draw_river(count, rng):
    """Two banks 600 m apart, which one row of sites joins."""
    points, width = draw_square(count, rng), 600 / (SPACING_M * math.sqrt(count))
    points[:, 0] += np.sign(points[:, 0]) * width / 2
    points[:8] = np.stack([np.linspace(-0.6, 0.6, 8) * width, np.full(8, 0.3)], axis=1)
    return points


SHAPES = {
    "square": draw_square,
    "corridor": draw_corridor,
    "streets": draw_streets,
    "suburbs": draw_suburbs,
    "river": draw_river,
}


def format_inventory(shape, site_count, seed, range_m=250, rooftop_ratio=0):
    """Return the CSV text. The areas are the city's quadrants."""
    rng = np.random.default_rng(seed)
    points_m = SHAPES[shape](site_count, rng) * SPACING_M * math.sqrt(site_count)
    text = io.StringIO()
    writer = csv.writer(text, lineterminator="\n")
    writer.writerow(["id", "address", "sensors", "tasks", "latitude", "longitude", "range_m", "uplink_kbps", "area"])
    for index, (east_m, north_m) in enumerate(points_m):
        is_rooftop = rooftop_ratio and index % rooftop_ratio == rooftop_ratio - 1
        latitude = ORIGIN_DEGREES[0] + north_m / METRES_PER_DEGREE
        longitude = ORIGIN_DEGREES[1] + east_m / METRES_PER_DEGREE / math.cos(math.radians(ORIGIN_DEGREES[0]))
        writer.writerow(
            [
                f"{'roof' if is_rooftop else 'pole'}-{index}",
                f"10.0.{index // 250}.{index % 250 + 1}",
                "camera+lidar+radar+position" if is_rooftop else rng.choice(SENSOR_SETS),
                rng.choice(TASK_SETS),
                f"{latitude:.6f}",
                f"{longitude:.6f}",
                round(5 * range_m if is_rooftop else range_m),
                round(math.exp(rng.uniform(math.log(1000 if is_rooftop else 200), math.log(2000)))),
                f"{'north' if north_m > 0 else 'south'}-{'east' if east_m > 0 else 'west'}",
            ]
        )
    return text.getvalue()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("shape", choices=SHAPES)
    parser.add_argument("site_count", type=int)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--range-m", type=float, default=250)
    parser.add_argument("--rooftop-ratio", type=int, default=0)
    print(format_inventory(**vars(parser.parse_args())), end="")


if __name__ == "__main__":
    main()
