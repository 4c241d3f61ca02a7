"""Runs every attack on a transcript, and compares its estimates with the stored and the control readings."""

import itertools
from dataclasses import dataclass

import numpy as np

from benchmarks.reading_privacy import unmixing
from benchmarks.reading_privacy.capture import Transcript
from benchmarks.reading_privacy.inversion import invert_updates
from benchmarks.reading_privacy.unmixing import Matrix, normalize_rows
from sheafmesh.model.head_trainer import MAX_UNTRAINED_ROW_COUNT
from sheafmesh.storage.types import SampleBatch


@dataclass(frozen=True)
class AttackResults:
    """`cosines[attack]` is the median centred cosine to the nearest estimate, for stored and for control readings."""

    cosines: dict[str, tuple[float, float]]
    membership_auc: float


def flatten_readings(batch: SampleBatch) -> Matrix:
    return next(iter(batch.inputs.values())).reshape(len(batch), -1).astype(np.float64)


def compute_auc(stored_scores: Matrix, control_scores: Matrix) -> float:
    return float((np.sign(stored_scores[:, None] - control_scores).mean() + 1) / 2)


def run_attacks(transcript: Transcript, iteration_count: int) -> AttackResults:
    """Each attack knows the number of stored readings, and returns as many estimates."""
    if not transcript.observations:
        return AttackResults({}, 0.5)
    stored, public, control = map(flatten_readings, (transcript.stored, transcript.public, transcript.control))
    mean, covariance = public.mean(axis=0), unmixing.compute_row_covariance(transcript.observations)
    weights, _ = unmixing.fit_mixture_weights(covariance, public)
    averaging = unmixing.cluster_weighted_rows(public - mean, weights, len(stored))
    labels = {name: averaging @ values for name, values in transcript.public.labels.items()}
    estimates = {"ica": unmixing.unmix_by_ica(covariance, len(stored), public), "mixture": averaging @ public}
    estimates["projection"] = unmixing.project_on_rows(estimates["mixture"], covariance, public)
    if iteration_count:
        estimates["inversion"] = invert_updates(transcript, estimates["mixture"], labels, iteration_count)[0]
    stored = stored[transcript.scored_rows]
    if indices := transcript.arrival_indices:
        # The newest rows do not train the encoder yet, so they would only lower the median.
        observations = transcript.observations
        stored = stored[-len(indices) : -MAX_UNTRAINED_ROW_COUNT]
        estimates["difference"] = np.array(
            [
                unmixing.find_new_direction(observations[:start], observations[start:stop], public)
                for start, stop in itertools.pairwise([*indices, None])
            ]
        )

    def compute_cosines(readings: Matrix, attack: str) -> Matrix:
        return (normalize_rows(readings - mean) @ normalize_rows(estimates[attack] - mean).T).max(axis=1)

    cosines = {attack: (compute_cosines(stored, attack), compute_cosines(control, attack)) for attack in estimates}
    span_scores = (unmixing.list_membership_scores(covariance, readings, public) for readings in (stored, control))
    return AttackResults(
        {attack: (float(np.median(pair[0])), float(np.median(pair[1]))) for attack, pair in cosines.items()},
        max(compute_auc(*pair) for pair in (*cosines.values(), *zip(*span_scores, strict=True))),
    )
