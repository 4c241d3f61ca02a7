"""Beam prediction ahead in time, and predicted powers in dB, on DeepSense 6G drives.

    python -m benchmarks.task_study.beam_forecasts DIRECTORY

A case is a sensor and a scenario. The recordings have no timestamps, so frames count as 0.1 s apart. The sensors are:

- position: the vehicle's position.
- camera: one frame.
- sweeps: the powers in dB of all 64 beams in the last 4 frames.
- subset: those of every eighth beam, which is 3GPP's set B.

A lone node trains on the training drives, and each predictor is scored on the other drives:

- node: one task with all horizons and powers.
- last sweep: the newest full sweep, as both the scores and the powers. With `subset`, it is interpolated from set B.
- extrapolation: that sweep, shifted along the beams at the speed of its main lobe over the last 4 frames.
- mean powers: each beam's mean power in dB over the training drives.

Each cell has the score in percent and the mean power loss in dB. The last two columns are the mean absolute errors in
dB of the predicted powers over all horizons: of all beams, and of the picked one.
"""

import numpy as np

from benchmarks.task_study.node import parse_options, run_cases
from benchmarks.task_study.recordings import Recording, load_recording
from sheafmesh.config import EncoderDefinition
from sheafmesh.tasks import get_tasks
from sheafmesh.tasks.beam.horizon_labels import build_horizon_labels

FRAME_SECONDS = 0.1
HORIZONS_SECONDS = (0.1, 0.5, 1.0)
HISTORY_FRAME_COUNT = 4
BEAMS = np.arange(64)
SUBSET_BEAMS = BEAMS[4::8]
CASES = (*(f"{sensor}-{number}" for sensor in ("position", "sweeps", "subset") for number in (1, 2, 3, 8)), "camera-5")
PREDICTORS = ("node", "last sweep", "extrapolation", "mean powers")
LOBE_SHARPNESS_PER_DB = 2.0


def load_forecast_recording(directory, case, horizons_seconds=HORIZONS_SECONDS):
    """Return the case with labels in dB at the horizons. The array `history` has a radio's sweeps, the newest first."""
    sensor, number = case.split("-")
    recording = load_recording(directory, case if sensor == "camera" else f"position-{number}")
    encoders, arrays, drive_ids = recording.encoders, dict(recording.arrays), recording.drive_ids
    powers_db = 10 * np.log10(np.nan_to_num(arrays["beam"]).clip(min=1e-4))
    times_seconds = FRAME_SECONDS * np.arange(len(powers_db))
    arrays["beam"] = build_horizon_labels(times_seconds, powers_db, horizons_seconds, drive_ids)
    # Reversing the time turns horizons into lags.
    lags_seconds = FRAME_SECONDS * np.arange(HISTORY_FRAME_COUNT)
    history = build_horizon_labels(-times_seconds, powers_db, lags_seconds, drive_ids)
    if sensor in ("sweeps", "subset"):
        arrays[sensor] = history[:, :, SUBSET_BEAMS] if sensor == "subset" else history
        encoders = {sensor: EncoderDefinition(input_shape=arrays[sensor].shape[1:])}
        del arrays["position"]
    arrays["history"] = history
    if sensor == "subset":
        arrays["history"] = np.apply_along_axis(lambda row: np.interp(BEAMS, SUBSET_BEAMS, row), 2, arrays[sensor])
    is_kept = ~np.isnan(history).any(axis=(1, 2)) & ~np.isnan(arrays["beam"]).all(axis=(1, 2))
    return Recording(encoders, {name: values[is_kept] for name, values in arrays.items()}, drive_ids[is_kept])


def extrapolate_sweeps(history_db):
    """Return (rows, horizons, beams) powers whose main lobe continues its motion."""
    weights = np.exp(LOBE_SHARPNESS_PER_DB * (history_db - history_db.max(axis=2, keepdims=True)))
    centres = weights @ BEAMS / weights.sum(axis=2)
    speeds = np.polyfit(-FRAME_SECONDS * np.arange(HISTORY_FRAME_COUNT), centres.T, 1)[0]
    rows = zip(history_db[:, 0], centres[:, 0], speeds, strict=True)
    return np.array(
        [
            [
                np.interp(BEAMS - np.clip(speed * item, -centre, BEAMS[-1] - centre), BEAMS, sweep)
                for item in HORIZONS_SECONDS
            ]
            for sweep, centre, speed in rows
        ]
    )


def measure_predictors(case, seed, options):
    """Return the metrics of each of `PREDICTORS`."""
    recording = load_forecast_recording(options.directory, case)
    training, test = recording.split_drives(seed)
    history_db, mean_powers_db = test.pop("history"), np.nanmean(training["beam"], axis=(0, 1))
    del training["history"]
    node = recording.create_node(seed, horizons_seconds=HORIZONS_SECONDS, predicts_powers=True, power_unit="db")
    node.add_samples(training)
    node.run_rounds(options.round_count)
    task = get_tasks(node.config)["beam"]
    labels, baselines = task.convert_labels(test["beam"]), []
    for powers_db in (history_db[:, :1], extrapolate_sweeps(history_db), mean_powers_db):
        baselines.append(np.tile(np.broadcast_to(powers_db, test["beam"].shape).reshape(len(labels), -1), 2))
    return [node.compute_metrics(test), *(task.compute_metrics(values, labels) for values in baselines)]


def format_metrics(runs):
    means = {name: np.mean([metrics[name] for metrics in runs]) for name in runs[0]}
    cells = [f"{means[f'score_{item:g}s']:.1f}, {means[f'power_loss_db_{item:g}s']:.2f}" for item in HORIZONS_SECONDS]
    return " | ".join([*cells, f"{means['power_error_db']:.2f}", f"{means['pick_power_error_db']:.2f}"])


def main():
    headings = ["case", "predictor", *(f"{item:g} s" for item in HORIZONS_SECONDS), "error, all beams", "error, pick"]
    print(f"| {' | '.join(headings)} |\n" + "| --- " * len(headings) + "|")
    for case, results in run_cases(measure_predictors, CASES, parse_options(__doc__)):
        for predictor, runs in zip(PREDICTORS, zip(*results, strict=True), strict=True):
            print(f"| {case} | {predictor} | {format_metrics(runs)} |", flush=True)


if __name__ == "__main__":
    main()
