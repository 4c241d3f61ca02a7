"""The unrolled model and the image decoder of `benchmarks/reading_privacy` against the production node."""

import numpy as np
import torch

from benchmarks.reading_privacy.capture import Case, capture_transcript
from benchmarks.reading_privacy.decoding import decode_images
from benchmarks.reading_privacy.situations import capture_images
from benchmarks.reading_privacy.unrolling import UnrolledModel, UnrollingParameters


def test_local_steps_explain_the_factors_better_than_one_gradient_and_only_for_stored_readings():
    transcript = capture_transcript(Case("radar", 60, seed=1, round_count=10))

    def compute_log_likelihood(samples, step_count):
        readings = torch.tensor(samples.inputs["radar"].reshape(len(samples), -1), requires_grad=True)
        labels = {name: torch.from_numpy(values) for name, values in samples.labels.items()}
        model = UnrolledModel(transcript, UnrollingParameters(step_count=step_count))
        return model.compute_log_likelihood(range(len(transcript.observations)), readings, labels).sum().item()

    unrolled = compute_log_likelihood(transcript.stored, 4)
    assert unrolled > 1.1 * compute_log_likelihood(transcript.stored, 1) > 0
    assert unrolled > 2 * compute_log_likelihood(transcript.control.select_rows(np.arange(60)), 4)


def test_image_decoder_reads_the_updates_of_a_factorised_layer():
    transcript = capture_images(Case("radar", 40, seed=1, round_count=10))
    estimates = decode_images(transcript)
    assert set(estimates) == {"decoded ica", "decoded projection", "mixture"}
    for images in estimates.values():
        assert images.shape[1] == transcript.stored.inputs["radar"][0].size
        assert np.isfinite(images).all()
