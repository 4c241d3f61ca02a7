"""How often the live score's margin covers the true score, on real drives of sites that did not change.

    python -m benchmarks.task_study.live_score DIRECTORY

A node trains on the test drives of `Recording.split_drives`, and its model then predicts all other frames. Their score
is the true one. A window has up to 256 of them, in random order or in recorded order with a stride. `alerts` is the
percentage of windows whose score is significantly and over 20 points below the mean of the earlier ones.
`delay` is the median number of labels until an alert, after the predictions have become random.
"""

from collections import defaultdict
from itertools import pairwise

import numpy as np

from benchmarks.task_study.node import parse_options, run_cases
from benchmarks.task_study.recordings import BEAM_CASES, load_recording
from sheafmesh.model.predictor import Predictor
from sheafmesh.node import live_score
from sheafmesh.runtime.monitoring.health import HealthLimits
from sheafmesh.tasks import get_tasks

STRIDES = (1, 4)
WINDOW_STEP = 16


def predict_drives(case, seed, options):
    """Return the task, and the predictions and labels of the drives that the model has not seen."""
    recording = load_recording(options.directory, case)
    stream, training = recording.split_drives(seed)
    node = recording.create_node(seed)
    node.add_samples(training)
    node.run_rounds(options.round_count)
    task = get_tasks(node.config)["beam"]
    inputs = {sensor: stream[sensor].astype(np.float32) for sensor in recording.encoders}
    return task, Predictor(node.config).predict(node.get_model(), "beam", inputs), task.convert_labels(stream["beam"])


def measure_windows(task, predictions, labels):
    """Return, by order, each window's error, margin and drop. The first two are NaN without a score."""
    true_score, results = task.compute_metrics(predictions, labels)["score"], defaultdict(list)
    for name, rows in list_orders(len(labels)).items():
        reference = None
        for stop in range(WINDOW_STEP, len(rows), WINDOW_STEP):
            window = rows[:stop][-live_score.MAX_WINDOW_ROW_COUNT :]
            if score := live_score.score_predictions(task, predictions[window], labels[window], labels):
                reference = live_score.update_reference(reference, score, WINDOW_STEP, 1)
                drop = live_score.compute_significant_drop(reference, score)
            results[name].append(
                (score.metrics["score"] - true_score, score.margin, drop) if score else (np.nan, np.nan, 0)
            )
    return results


def measure_delay(task, predictions, labels, rows):
    """Return the number of labels until an alert, if the model starts to predict at random in the middle of `rows`."""
    start, shifted = len(rows) // 2, predictions.copy()
    shifted[rows[start:]] = np.random.default_rng(0).permutation(predictions)[rows[start:]]
    reference, stops = None, [*range(0, start, WINDOW_STEP), *range(start, len(rows), 4)]
    for previous_stop, stop in pairwise(stops):
        window = rows[:stop][-live_score.MAX_WINDOW_ROW_COUNT :]
        if score := live_score.score_predictions(task, shifted[window], labels[window], labels):
            reference = live_score.update_reference(reference, score, stop - previous_stop, 1)
            drop = live_score.compute_significant_drop(reference, score)
            if stop > start and drop > HealthLimits().max_score_deficit_points:
                return stop - start
    return np.inf


def list_orders(row_count):
    orders = {f"stride {stride}": np.arange(0, row_count, stride) for stride in STRIDES}
    return orders | {"random": np.random.default_rng(0).permutation(row_count)}


def print_table(streams):
    """`streams` are pairs of a case and a result of `predict_drives`."""
    windows, delays = defaultdict(list), defaultdict(list)
    for case, stream in streams:
        for order, values in measure_windows(*stream).items():
            windows[case.split("-")[0], order] += values
            delays[case.split("-")[0], order].append(measure_delay(*stream, list_orders(len(stream[2]))[order]))
    print(
        "| sensor | order | windows | scored % | coverage % | mean margin | alerts % | delay |\n" + "| --- " * 8 + "|"
    )
    for (sensor, order), values in windows.items():
        errors, margins, drops = np.transpose(values)
        is_scored, is_alert = ~np.isnan(errors), drops > HealthLimits().max_score_deficit_points
        coverage = np.mean(np.abs(errors[is_scored]) <= margins[is_scored])
        figures = 100 * is_scored.mean(), 100 * coverage, np.nanmean(margins), 100 * is_alert.mean()
        figures += (np.median(delays[sensor, order]),)
        print(f"| {sensor} | {order} | {len(values)} | {' | '.join(f'{item:.1f}' for item in figures)} |")


def main():
    results = run_cases(predict_drives, BEAM_CASES, parse_options(__doc__))
    print_table((case, stream) for case, streams in results for stream in streams)


if __name__ == "__main__":
    main()
