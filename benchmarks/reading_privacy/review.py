"""Attack a leaf with the slowest estimator, or in an unusual situation. The output is that of the package's command.

python -m benchmarks.reading_privacy.review --sensors radar camera --sample-counts 40 100 --seeds 101 102 103
python -m benchmarks.reading_privacy.review --situation wipes --sample-counts 40 --iterations 0
python -m benchmarks.reading_privacy.review --sections --hub-sample-count 0 --sample-counts 40 100
"""

import argparse
import sys
from dataclasses import replace

import numpy as np
import torch

from benchmarks.reading_privacy import unmixing, unrolling
from benchmarks.reading_privacy.__main__ import build_parser, print_table
from benchmarks.reading_privacy.capture import Case, Transcript
from benchmarks.reading_privacy.decoding import decode_images
from benchmarks.reading_privacy.scoring import AttackResults, compute_auc, flatten_readings, run_attacks
from benchmarks.reading_privacy.sections import invert_sections
from benchmarks.reading_privacy.situations import SITUATIONS
from benchmarks.reading_privacy.unmixing import Matrix, normalize_rows
from benchmarks.reading_privacy.unrolling import invert_local_steps
from sheafmesh.model.parameters import STEPS
from sheafmesh.sheaf import quorum
from sheafmesh.sync import cohort
from sheafmesh.sync.log import contributor


def estimate_by_unrolling(transcript: Transcript, iteration_count: int) -> Matrix:
    public = flatten_readings(transcript.public)
    weights, _ = unmixing.fit_mixture_weights(unmixing.compute_row_covariance(transcript.observations), public)
    averaging = unmixing.cluster_weighted_rows(public - public.mean(axis=0), weights, len(transcript.stored))
    labels = {name: averaging @ values for name, values in transcript.public.labels.items()}
    return invert_local_steps(transcript, averaging @ public, labels, iteration_count)


def score_estimates(transcript: Transcript, estimates: dict[str, Matrix], known: AttackResults) -> AttackResults:
    """Return `known` with the results of `estimates`. The membership test whitens, so it matches the sensor's noise."""
    public = flatten_readings(transcript.public)
    mean, (variances, vectors) = public.mean(axis=0), np.linalg.eigh(np.cov(public.T))
    whitening = vectors / np.sqrt(variances + 0.01 * variances.mean())
    stored = transcript.stored.select_rows(transcript.scored_rows)
    candidates = [flatten_readings(batch) - mean for batch in (stored, transcript.control)]
    cosines, auc = dict(known.cosines), known.membership_auc
    for attack, rows in estimates.items():
        plain, whitened = (
            [normalize_rows(readings @ basis) @ normalize_rows((rows - mean) @ basis).T for readings in candidates]
            for basis in (np.eye(len(mean)), whitening)
        )
        cosines[attack] = float(np.median(plain[0].max(axis=1))), float(np.median(plain[1].max(axis=1)))
        auc = max(auc, compute_auc(*(values.max(axis=1) for values in whitened)))
    return AttackResults(cosines, auc)


def run_case(case: Case, options: argparse.Namespace) -> tuple[int, AttackResults]:
    """Return the number of updates or sections that the leaf released, and the attacks' results."""
    torch.set_num_threads(1)
    if options.sections:  # The worst case: the attacker can subtract the other sites of the quorum.
        quorum.PARAMETERS = replace(quorum.PARAMETERS, min_site_count=1)
    if options.spending_fraction:
        contributor.compute_spending_fraction = lambda *_: options.spending_fraction
    if options.full_cohort:
        cohort.CohortRule.is_cohort_full = True
        step_norm = STEPS.step_norm * STEPS.cohort_step_factor
        unrolling.STEPS = replace(STEPS, step_norm=step_norm, momentum=STEPS.cohort_momentum)
        unrolling.WHITENING = STEPS.whitening
    transcript, results = SITUATIONS[options.situation](case), AttackResults({}, 0.5)
    if options.sections:
        return len(transcript.sections), score_estimates(
            transcript, invert_sections(transcript, options.iterations), results
        )
    if transcript.observations and options.situation == "images":
        results = score_estimates(transcript, decode_images(transcript), results)
    elif transcript.observations:
        estimates = {"unrolling": estimate_by_unrolling(transcript, options.iterations)} if options.iterations else {}
        results = score_estimates(transcript, estimates, run_attacks(transcript, 0))
    return len(transcript.observations), results


if __name__ == "__main__":
    parser = build_parser(__doc__)
    parser.add_argument("--situation", choices=list(SITUATIONS), default="plain")
    parser.add_argument("--sections", action="store_true", help="attack the sheaf sections in place of the updates")
    parser.add_argument("--spending-fraction", type=float, help="of each update, as at a rare member of a cohort")
    parser.add_argument("--full-cohort", action="store_true", help="the leaf takes the local steps of a member of one")
    sys.exit(print_table(run_case, parser.parse_args()))
