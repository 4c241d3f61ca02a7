"""Beam selection on DeepSense 6G when each label has the powers of only 8 of the 64 beams.

    python -m benchmarks.task_study.partial_sweeps DIRECTORY

A lone node receives the training drives in recorded order, in equal parts over the rounds. The measured beams are:

- full: all.
- strongest: the strongest, as in a report of the top beams.
- random: drawn anew for each row.
- top_scores: those that the served model scores highest. A node without a model sweeps all beams.
- sweep_beams: those of the node's output of that name, again with full sweeps until it has a model.

Each cell has the score and top-1 accuracy in percent, and the mean power loss in dB, on full sweeps of other drives.
"""

import numpy as np

from benchmarks.task_study.node import count_rows, parse_options, run_cases, select_rows
from benchmarks.task_study.recordings import BEAM_CASES, load_recording
from sheafmesh.serving.sweeps import choose_sweep_beams

MEASURED_BEAM_COUNT = 8
POLICIES = ("full", "strongest", "random", "top_scores", "sweep_beams")
FINAL_ROUND_COUNT = 5


def measure_beams(policy, node, arrays, rng):
    """Return the powers of `arrays`, with NaN for the beams that `policy` does not measure."""
    powers = arrays["beam"].astype(np.float32)
    priorities = {"full": None, "strongest": powers, "random": rng.random(powers.shape)}
    scores = priorities[policy] if policy in priorities else node.predict_rows(arrays)
    if scores is None:
        return powers
    beams = np.argsort(-scores)[:, :MEASURED_BEAM_COUNT]
    if policy == "sweep_beams":
        beams = choose_sweep_beams(scores, MEASURED_BEAM_COUNT, rng)
    measured = np.full_like(powers, np.nan)
    np.put_along_axis(measured, beams, np.take_along_axis(powers, beams, axis=1), axis=1)
    return measured


def measure_policy(recording, policy, seed, round_count):
    (training, test), node, rng = recording.split_drives(seed), recording.create_node(seed), np.random.default_rng(seed)
    for rows in np.array_split(np.arange(count_rows(training)), round_count):
        arrays = select_rows(training, rows)
        node.add_samples({**arrays, "beam": measure_beams(policy, node, arrays, rng)})
        node.run_rounds(1)
    node.run_rounds(FINAL_ROUND_COUNT)
    metrics = node.compute_metrics(test)
    return metrics["score"], metrics["top_1"], metrics["power_loss_db"]


def measure_policies(case, seed, options):
    recording = load_recording(options.directory, case)
    return [measure_policy(recording, policy, seed, options.round_count) for policy in POLICIES]


def main():
    print(f"| sensor and scenario | {' | '.join(POLICIES)} |\n" + "| --- " * (len(POLICIES) + 1) + "|")
    for case, results in run_cases(measure_policies, BEAM_CASES, parse_options(__doc__)):
        cells = " | ".join("{:.1f}, {:.1f}, {:.2f}".format(*values) for values in np.mean(results, axis=0))
        print(f"| {case} | {cells} |", flush=True)


if __name__ == "__main__":
    main()
