"""The coverage and the size of `beam_set` at 95% on DeepSense 6G, with and without a shift.

    python -m benchmarks.task_study.beam_sets DIRECTORY

A lone node trains on 40% of the drives, in a seeded order. It then predicts each further row and gets its full sweep as
feedback. A shift starts at 60% of the rows, and the figures start 50 rows later:

- rotation: the powers move by 10 beams.
- input: positions move by one standard deviation, or frames have a quarter of their brightness.

Fixed K is the least number of top beams with 95% coverage, chosen in hindsight. The outliers are the percentage of the
rows that are out of distribution, before the shift and in the round in which it starts.
"""

import numpy as np

from benchmarks.task_study.node import count_rows, parse_options, run_cases, select_rows
from benchmarks.task_study.recordings import BEAM_CASES, load_recording
from sheafmesh.data.retention import summarize_readings
from sheafmesh.serving.beam_sets import BeamSetCalibrator, CoverageTarget, select_beam_sets
from sheafmesh.serving.outliers import fit_reference, select_reference_rows

SHIFTS = ("none", "rotation", "input")
TARGETS = (CoverageTarget(0.95, 1.0), CoverageTarget(0.95, 0.0))
INITIAL_ROUND_COUNT = 25
SETTLING_ROW_COUNT = 50


def shift_rows(arrays, start, shift, rng):
    if shift == "rotation":
        arrays["beam"][start:] = np.roll(arrays["beam"][start:], 10, axis=1)
    elif shift == "input" and "camera" in arrays:
        frames = arrays["camera"][start:]
        frames[:] = np.clip(frames / 4 + rng.normal(0, 4, frames.shape), 0, 255).round()
    elif shift == "input":
        arrays["position"][start:] += arrays["position"].std(axis=0)


def score_sets(scores, powers, first_row, target):
    """Return the coverage in percent, the mean size and the fixed K, from `first_row` on."""
    calibrator, beam_sets = BeamSetCalibrator(), []
    for row in range(len(scores)):
        beam_sets.append(select_beam_sets(scores[[row]], calibrator.get_threshold(target))[0])
        calibrator.add_rows(scores[[row]], powers[[row]])
    is_good, beam_sets = powers[first_row:] >= 10 ** (-target.tolerance_db / 10), np.array(beam_sets[first_row:])
    ranks = np.take_along_axis(is_good, np.argsort(-scores[first_row:]), axis=1).argmax(axis=1)
    fixed_size = np.quantile(ranks + 1, target.coverage, method="inverted_cdf")
    return 100 * (beam_sets & is_good).any(axis=1).mean(), beam_sets.sum(axis=1).mean(), fixed_size


def measure_stream(case, seed, options):
    name, shift = case.split(":")
    recording, rng = load_recording(options.directory, name), np.random.default_rng(seed)
    drives = [np.flatnonzero(recording.drive_ids == drive) for drive in rng.permutation(np.unique(recording.drive_ids))]
    arrays, node = select_rows(recording.arrays, np.concatenate(drives)), recording.create_node(seed)
    row_count, (sensor,) = count_rows(arrays), recording.encoders
    start, shift_start = int(0.4 * row_count), int(0.6 * row_count)
    shift_rows(arrays, shift_start, shift, rng)
    sketches = summarize_readings({sensor: arrays[sensor]}).sketches[sensor]
    node.add_samples(select_rows(arrays, slice(start)))
    node.run_rounds(INITIAL_ROUND_COUNT)
    parts = np.array_split(np.arange(start, shift_start), calm_round_count := options.round_count // 3)
    scores, outliers = [], []
    for rows in [*parts, *np.array_split(np.arange(shift_start, row_count), 2 * calm_round_count)]:
        scores.append(node.predict_rows(select_rows(arrays, rows)))
        reference = fit_reference(select_reference_rows(sketches[: rows[0]]))
        outliers.append(100 * reference.find_outliers(sketches[rows]).mean())
        node.add_samples(select_rows(arrays, rows))
        node.run_rounds(1)
    powers = (arrays["beam"] / arrays["beam"].max(axis=1, keepdims=True))[start:].astype(np.float32)
    first_row = shift_start - start + SETTLING_ROW_COUNT
    results = [score_sets(np.concatenate(scores), powers, first_row, target) for target in TARGETS]
    return [*results[0], *results[1], np.mean(outliers[:calm_round_count]), outliers[calm_round_count]]


def main():
    columns = ["case", "coverage at 1 dB", "beams", "fixed K", "coverage at 0 dB", "beams", "fixed K", "outliers"]
    print(f"| {' | '.join(columns)} |\n" + "| --- " * len(columns) + "|")
    cases = [f"{case}:{shift}" for case in BEAM_CASES for shift in SHIFTS]
    for case, results in run_cases(measure_stream, cases, parse_options(__doc__)):
        low, mean, high = np.min(results, axis=0), np.mean(results, axis=0), np.max(results, axis=0)
        cells = [f"{low[i]:.1f} to {high[i]:.1f} | {mean[i + 1]:.1f} | {mean[i + 2]:.1f}" for i in (0, 3)]
        print(f"| {case} | {' | '.join(cells)} | {mean[6]:.0f}, {mean[7]:.0f} |", flush=True)


if __name__ == "__main__":
    main()
