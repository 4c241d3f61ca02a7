"""Write the ray-traced city: `python -m benchmarks.raytraced_city OUTPUT_DIRECTORY`.

It needs the `raytracing` extra, and on a CPU an LLVM library in `DRJIT_LIBLLVM_PATH`. A second run keeps the files
that exist. Every third site is named `holdout-*` and must not be used for tuning.
"""

import argparse
import multiprocessing
import os
import shutil
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from rich.progress import track

from benchmarks.raytraced_city.recording import record_site
from benchmarks.raytraced_city.sites import CITY_ORIGINS, find_sites, load_city

SITES_PER_CITY = 18


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--row-count", type=int, default=1000, help="rows of each train.npz and test.npz")
    parser.add_argument("--seed", type=int, default=2027, help="another value gives other sites and traffic")
    parser.add_argument("--workers", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    shutil.copytree(Path(__file__).parent / "template", arguments.output_directory, dirs_exist_ok=True)
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(arguments.workers, context, max_tasks_per_child=1) as pool:
        futures = []
        for city_index, city in enumerate(CITY_ORIGINS):
            generator = np.random.default_rng([arguments.seed, city_index])
            sites = find_sites(load_city(city), city, SITES_PER_CITY, generator)
            for index, site in enumerate(sites):
                name = f"{'holdout' if index % 3 == 2 else 'tuning'}-{city}-{index:02}"
                directory, seed = arguments.output_directory / "sites" / name, (arguments.seed, city_index, index)
                futures.append(pool.submit(record_site, site, directory, arguments.row_count, seed))
        for future in track(futures, "Recording sites"):
            future.result()


if __name__ == "__main__":
    main()
