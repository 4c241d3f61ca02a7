"""The cost of the local experts on real drives of sites that did not change.

    python -m benchmarks.task_study.drift DIRECTORY

A node receives its training drives in recorded order, and is scored on other drives every 8 rounds, with and without
the experts. Figures are differences in top-1 accuracy, or in F1 for blockage: the mean, and the worst single one.
"""

from functools import partial

import numpy as np

from benchmarks.task_study.node import count_rows, parse_options, run_cases, select_rows
from benchmarks.task_study.recordings import BEAM_CASES, create_blockage_node, load_blockage_windows, load_recording

SCORING_INTERVAL_ROUNDS = 8
ROW_COUNTS = (300, None)


def measure_differences(case, seed, options):
    if case == "blockage-17":
        create_node, metric = partial(create_blockage_node, 5), "score"
        training, test = (load_blockage_windows(options.directory, 5, part) for part in ("train", "val"))
        with np.load(options.directory / "deepsense17-blockage" / "data.npz") as data:
            training = select_rows(training, data["h5_train_idx"][:, 0].argsort())
    else:
        recording = load_recording(options.directory, case)
        create_node, metric, (training, test) = recording.create_node, "top_1", recording.split_drives(seed)
    differences = []
    for row_count in ROW_COUNTS:
        nodes = [create_node(seed, drift_correction=is_enabled) for is_enabled in (True, False)]
        arrivals = np.array_split(np.arange(row_count or count_rows(training)), options.round_count)
        for round_number, rows in enumerate(arrivals, 1):
            for node in nodes:
                node.add_samples(select_rows(training, rows))
                node.run_rounds(1)
            if round_number % SCORING_INTERVAL_ROUNDS == 0:
                corrected, uncorrected = (node.compute_metrics(test)[metric] for node in nodes)
                differences.append(corrected - uncorrected)
    return differences


def main():
    print("| sensor and scenario | mean | worst | best |\n" + "| --- " * 4 + "|")
    for case, results in run_cases(measure_differences, (*BEAM_CASES, "blockage-17"), parse_options(__doc__)):
        print(f"| {case} | {np.mean(results):+.1f} | {np.min(results):+.1f} | {np.max(results):+.1f} |", flush=True)


if __name__ == "__main__":
    main()
