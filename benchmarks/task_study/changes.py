"""How a node follows a simulated change of a real site, and what faulty labels cost it.

    python -m benchmarks.task_study.changes DIRECTORY

A node trains on 200 rows in random order (`rows`) or on 8 drives (`drives`). Then each event starts, in a copy of that
node. The table has the mean scores on other drives after each number of further rows or drives. `recovery` is the
median first such number within 5 points of the event `none`. `experts` is what the local experts add to the same
heads: the mean, and the worst single score. After a `lane` or a `crossing` road with other beams, the first
road is scored.
"""

import copy
from collections import defaultdict
from dataclasses import replace
from itertools import pairwise

import numpy as np

from benchmarks.task_study.node import parse_options, run_cases, select_rows
from benchmarks.task_study.recordings import BEAM_CASES, TEST_DRIVE_FRACTION, load_recording
from sheafmesh.model.expert_head import EXPERTS
from sheafmesh.model.state import Member

FAULTS = ("random", "stuck")
ROADS = ("lane", "crossing")
DECLARED_EVENTS = ("declared rotation", "declared none", "declared unit")
EVENTS = ("none", *DECLARED_EVENTS, "rotation", "obstacle", *ROADS, *FAULTS)
INITIAL_COUNTS = {"rows": 200, "drives": 8}
SCORED_COUNTS = {"rows": (2, 4, 6, 16, 32, 64, 128), "drives": (1, 2, 4, 8)}
BURST_COUNTS = {"rows": 16, "drives": 2}
UNIT_FACTOR = 0.02
LANE_DISTANCE_M = 4
CROSSING_SLOPE = 0.24
INITIAL_ROUND_COUNT = 40
STEP_ROUND_COUNT = 8  # The interval between estimates.
URGENT_ROW_COUNT, URGENT_ROUND_COUNT = 6, 2  # Up to this many rows, a step has only this many rounds.
CASES = [f"{recording}/{order}" for order in INITIAL_COUNTS for recording in (*BEAM_CASES, "position-5")]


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
    if event in ("none", "unit", "random"):
        return rng.permutation(powers) if event == "random" else powers
    if event == "stuck":
        shifts = rng.choice(beams[8:-8]) - best_beams
    elif event == "obstacle":  # A third of the rows, from adjacent directions, receive one reflection.
        low, middle, high = np.quantile(best_beams, rng.uniform(0, 2 / 3) + np.array([0, 1 / 6, 1 / 3]))
        shifts = (round(middle) + len(beams) // 2 - best_beams) * ((low <= best_beams) & (best_beams <= high))
    else:  # A codebook lies between even spacing in the angle and in its sine.
        distance, curvature = rng.uniform(4, 10) * rng.choice([-1, 1]), rng.uniform(0, 0.55)
        shifts = distance * (1 - curvature * (2 * ((best_beams + distance / 2) / len(beams) % 1) - 1) ** 2)
    rows = zip(shifts, powers, strict=True)
    return np.array([np.interp(beams - shift, beams, row, period=len(beams)) for shift, row in rows], np.float32)


def change_readings(readings, event):
    """Return the readings of all rows during `event`."""
    if event not in ROADS:
        return UNIT_FACTOR * readings if event == "unit" else readings
    across, along = np.linalg.eigh(np.cov(readings.T))[1].T
    distances = LANE_DISTANCE_M if event == "lane" else CROSSING_SLOPE * (readings - readings.mean(axis=0)) @ along
    return readings + np.outer(distances, across)


def build_stream(recording, order, event, seed):
    """Return the training arrays, their row count after each step, and the test arrays."""
    rng, (sensor,) = np.random.default_rng([seed, len(recording.drive_ids)]), recording.encoders
    rows, stops, burst_stop, test_rows = split_rows(recording, order, rng)
    changed = {
        "beam": change_powers(recording.arrays["beam"], event, rng),
        sensor: change_readings(recording.arrays[sensor], event),
    }
    training, period = select_rows(recording.arrays, rows), slice(stops[0], burst_stop if event in FAULTS else None)
    for name, values in changed.items():
        training[name][period] = values[rows[period]]
    return training, stops, select_rows(recording.arrays if event in (*FAULTS, *ROADS) else changed, test_rows)


def remove_experts(model):
    """Return `model` with its heads alone. The experts change no head, so this is a node without them."""
    private = {key: array for key, array in model.private.items() if f"/{EXPERTS}/" not in key}
    members = tuple(Member(remove_experts(item.model), item.weights) for item in model.members)
    return replace(model, private=private, members=members)


def measure_scores(case, seed, options):
    """Return, by event, each step's score, its score without experts, and whether a move is suspected."""
    name, order = case.split("/")
    recording, scores = load_recording(options.directory, name), defaultdict(list)
    training, stops, _ = build_stream(recording, order, "none", seed)
    trained_node = recording.create_node(seed)
    trained_node.add_samples(select_rows(training, slice(stops[0])))
    trained_node.run_rounds(INITIAL_ROUND_COUNT)
    for event in EVENTS:
        if "position" not in recording.encoders and event in (*ROADS, "declared unit"):
            continue
        training, stops, test = build_stream(recording, order, event.removeprefix("declared "), seed)
        node = copy.copy(trained_node)
        node.restart_node()
        node.run_rounds(2)
        if event == "declared unit":
            node.declare_change("unit", sensor="position")
        elif event in DECLARED_EVENTS:
            node.declare_change("antenna")
        for start, stop in pairwise(stops):
            node.add_samples(select_rows(training, slice(start, stop)))
            node.run_rounds(URGENT_ROUND_COUNT if stop - stops[0] <= URGENT_ROW_COUNT else STEP_ROUND_COUNT)
            models = node.get_model(), remove_experts(node.get_model())
            step_scores = [node.compute_metrics(test, model)["score"] for model in models]
            scores[event].append([*step_scores, node.get_status().site.suspected_move is not None])
    return scores


def print_table(title, counts, results):
    print(f"\n| {title} | {' | '.join(map(str, counts))} | recovery | experts | runs with a suspicion |")
    print("| --- " * (len(counts) + 4) + "|")
    unchanged = np.array([result["none"] for result in results])[..., 0]
    for event in results[0]:
        scores, plain_scores, suspicions = np.array([result[event] for result in results]).transpose(2, 0, 1)
        first_counts = np.sort(np.where(scores >= unchanged - 5, counts, np.inf).min(axis=1))
        recovery = f"{first_counts[len(results) // 2]:.0f}" if event.endswith(("rotation", "obstacle", "unit")) else ""
        means, gains = " | ".join(f"{mean:.1f}" for mean in scores.mean(axis=0)), scores - plain_scores
        suspected = f"{suspicions.any(axis=1).sum()} of {len(results)}"
        print(f"| {event} | {means} | {recovery} | {gains.mean():+.1f}, {gains.min():+.0f} | {suspected} |", flush=True)


def main():
    runs = defaultdict(list)
    for case, results in run_cases(measure_scores, CASES, parse_options(__doc__)):
        order = case.split("/")[1]
        print_table(case, SCORED_COUNTS[order], results)
        runs[case.split("-")[0], order] += results
    for (sensor, order), results in runs.items():
        print_table(f"all: {sensor}/{order}", SCORED_COUNTS[order], results)


if __name__ == "__main__":
    main()
