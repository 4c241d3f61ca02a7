"""How a node follows a simulated change of a real site, and what faulty labels cost it.

    python -m benchmarks.task_study.changes DIRECTORY

A node trains on 200 rows in random order (`rows`) or on 8 drives (`drives`). Then each event starts, in a copy of
that node. The columns are the mean scores on other drives after each number of further rows or drives. `recovery` is
the median first column within 5 points of the event `none`, and `worst` is the largest loss against `none`.
The labels that a burst overwrites cannot be recovered, so `excess` is its largest loss against `unlabelled`.
"""

import copy
from collections import defaultdict
from itertools import pairwise
from unittest import mock

import numpy as np

from benchmarks.task_study.node import parse_options, run_cases, select_rows
from benchmarks.task_study.recordings import BEAM_CASES, TEST_DRIVE_FRACTION, load_recording
from sheafmesh.sheaf.coupling import Sheaf

FAULTS = ("unlabelled", "random", "stuck", "reported outlier")
EVENTS = ("none", "rotation", "reported rotation", "obstacle", "one beam", *FAULTS)
INITIAL_COUNTS = {"rows": 200, "drives": 8}
SCORED_COUNTS = {"rows": (1, 4, 8, 12, 16, 32, 64), "drives": (1, 2, 4, 8)}
BURST_COUNTS = {"rows": 16, "drives": 2}
INITIAL_ROUND_COUNT = 40
STEP_ROUND_COUNT = 8  # The interval between estimates.
CASES = [f"{recording}/{order}" for order in INITIAL_COUNTS for recording in BEAM_CASES]


def split_rows(recording, order, rng):
    """Return the training rows in order of arrival, the row count after each step and after a burst, and test rows."""
    drive_ids = rng.permutation(np.unique(recording.drive_ids))
    test_ids, training_ids = np.split(drive_ids, [round(TEST_DRIVE_FRACTION * len(drive_ids))])
    is_test = np.isin(recording.drive_ids, test_ids)
    if order == "rows":
        units = rng.permutation(np.flatnonzero(~is_test))[:, None]
    else:
        ordered_ids = np.roll(np.sort(training_ids), rng.integers(len(training_ids)))
        units = [np.flatnonzero(recording.drive_ids == drive_id) for drive_id in ordered_ids]
    stops = np.cumsum(list(map(len, units)))[INITIAL_COUNTS[order] - 1 :]
    step_stops = stops[[0, *SCORED_COUNTS[order]]]
    return np.concatenate(units)[: step_stops[-1]], step_stops, stops[BURST_COUNTS[order]], np.flatnonzero(is_test)


def change_powers(powers, event, rng):
    """Return the powers of all rows during `event`."""
    beams, best_beams = np.arange(powers.shape[1]), powers.argmax(axis=1)
    if event == "unlabelled":
        return np.full_like(powers, np.nan)
    if event in ("none", "random"):
        return powers if event == "none" else rng.permutation(powers)
    if event in ("one beam", "stuck"):
        shifts = rng.choice(beams[8:-8]) - best_beams
    elif event == "obstacle":  # A third of the rows, from adjacent directions, receive one reflection.
        low, middle, high = np.quantile(best_beams, rng.uniform(0, 2 / 3) + np.array([0, 1 / 6, 1 / 3]))
        shifts = (round(middle) + len(beams) // 2 - best_beams) * ((low <= best_beams) & (best_beams <= high))
    else:  # A codebook lies between even spacing in the angle and in its sine.
        distance, curvature = rng.uniform(4, 10) * rng.choice([-1, 1]), rng.uniform(0, 0.55)
        shifts = distance * (1 - curvature * (2 * ((best_beams + distance / 2) / len(beams) % 1) - 1) ** 2)
    rows = zip(shifts, powers, strict=True)
    return np.array([np.interp(beams - shift, beams, row, period=len(beams)) for shift, row in rows], np.float32)


def build_stream(recording, order, event, seed):
    """Return the training arrays, their row count after each step, and the test arrays."""
    rng = np.random.default_rng([seed, len(recording.drive_ids)])
    rows, stops, burst_stop, test_rows = split_rows(recording, order, rng)
    changed = change_powers(recording.arrays["beam"], event, rng)
    training, test = select_rows(recording.arrays, rows), select_rows(recording.arrays, test_rows)
    stop = stops[0] + 1 if event == "reported outlier" else burst_stop if event in FAULTS else None
    training["beam"][stops[0] : stop] = changed[rows[stops[0] : stop]]
    return training, stops, test if event in FAULTS else test | {"beam": changed[test_rows]}


def measure_scores(case, seed, options):
    """Return the score after each step, by event."""
    name, order = case.split("/")
    recording, scores = load_recording(options.directory, name), defaultdict(list)
    training, stops, _ = build_stream(recording, order, "none", seed)
    trained_node = recording.create_node(seed)
    trained_node.add_samples(select_rows(training, slice(stops[0])))
    trained_node.run_rounds(INITIAL_ROUND_COUNT)
    for event in EVENTS:
        training, stops, test = build_stream(recording, order, event, seed)
        node = copy.copy(trained_node)
        node.restart_node()
        node.run_rounds(2)
        with mock.patch.object(Sheaf, "get_rotation_reports", return_value=[float("reported" in event)] * 3):
            for start, stop in pairwise(stops):
                node.add_samples(select_rows(training, slice(start, stop)))
                node.run_rounds(STEP_ROUND_COUNT)
                scores[event].append(node.compute_metrics(test)["score"])
    return scores


def main():
    runs = defaultdict(list)
    for case, results in run_cases(measure_scores, CASES, parse_options(__doc__)):
        runs[case.split("-")[0], case.split("/")[1]] += results
    for (sensor, order), results in runs.items():
        counts = SCORED_COUNTS[order]
        print(f"\n| {sensor}, {order} | {' | '.join(map(str, counts))} | recovery | worst | excess |")
        print("| --- " * (len(counts) + 4) + "|")
        for event in EVENTS:
            scores, unchanged, unlabelled = (
                np.array([result[name] for result in results]) for name in (event, "none", "unlabelled")
            )
            first_counts = np.where(scores >= unchanged - 5, counts, np.inf).min(axis=1)
            recovery = "" if event in ("none", *FAULTS) else f"{np.sort(first_counts)[len(results) // 2]:.0f}"
            means = " | ".join(f"{mean:.1f}" for mean in scores.mean(axis=0))
            excess = f"{(unlabelled - scores).max():.1f}" if event in ("random", "stuck") else ""
            print(f"| {event} | {means} | {recovery} | {(unchanged - scores).max():.1f} | {excess} |")


if __name__ == "__main__":
    main()
