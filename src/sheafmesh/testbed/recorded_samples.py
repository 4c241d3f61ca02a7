"""The samples of a `dataset`: each node gets its own consecutive rows of `train.npz`, and is scored on `test.npz`."""

from dataclasses import dataclass, replace

import numpy as np

from sheafmesh.config import NodeConfig
from sheafmesh.storage.types import FloatArray, SampleBatch
from sheafmesh.testbed.dataset import Recording
from sheafmesh.testbed.samples import SampleSource
from sheafmesh.testbed.scoring import TEST_SAMPLE_COUNT
from sheafmesh.testbed.seeding import derive_rng


@dataclass(frozen=True)
class RecordedEvaluation:
    """Without validation samples, the even test rows choose the model for the odd ones, and vice versa."""

    samples: SampleBatch
    digest: bytes

    def render_test_samples(self) -> SampleBatch:
        return self.samples

    def render_folds(self) -> list[tuple[SampleBatch, SampleBatch | None]]:
        if len(self.samples) < 2:
            return [(self.samples, None)] * 2
        even, odd = (self.samples.select_rows(slice(first, None, 2)) for first in (0, 1))
        return [(even, odd), (odd, even)]

    def compute_digest(self) -> bytes:
        return self.digest


class RecordedSamples(SampleSource):
    """Batches are views of the recordings wherever their rows are evenly spaced."""

    def _get_unshifted_evaluation(self, config: NodeConfig, time: float) -> RecordedEvaluation:
        """A long test file is thinned by the largest stride that leaves `TEST_SAMPLE_COUNT` rows."""
        index = self._city.index_by_id[config.id]
        recording = self._get_recording(index)
        rows = slice(None, None, max(len(recording.test) // TEST_SAMPLE_COUNT, 1))
        digest = recording.test_digest + repr((config.sensors, config.tasks, config.beam_count)).encode()
        return RecordedEvaluation(self._select_columns(index, recording.test).select_rows(rows), digest)

    def _render_arrivals(self, index: int, round_number: int) -> SampleBatch:
        numbers, first_row = self.get_sample_range(index, round_number), self._city.nodes[index].first_row
        rows = slice(first_row + numbers.start, first_row + numbers.stop)
        return self._select_columns(index, self._get_recording(index).train).select_rows(rows)

    def _render_stream(self, stream: str, index: int, round_number: int, count: int) -> SampleBatch:
        recording = self._get_recording(index)  # A node may train on requests, so they are never test rows.
        samples = self._select_columns(index, recording.train if stream == "requests" else recording.test)
        rng = derive_rng(self._scenario.seed, stream, index, round_number)
        return samples.select_rows(rng.integers(len(samples), size=count))

    def _randomize_labels(self, index: int, task: str, labels: FloatArray, rng: np.random.Generator) -> FloatArray:
        """Return the labels of random rows of the site."""
        site_labels = self._get_recording(index).train.labels[task]
        return site_labels[rng.integers(len(site_labels), size=len(labels))]

    def _get_recording(self, index: int) -> Recording:
        recording = self._city.nodes[index].recording
        assert recording is not None
        return recording

    def _select_columns(self, index: int, samples: SampleBatch) -> SampleBatch:
        node = self._city.nodes[index]
        inputs = {sensor: samples.inputs[sensor] for sensor in node.sensors}
        return replace(samples, inputs=inputs, labels={task: samples.labels[task] for task in node.tasks})
