"""Seeded samples. A batch is a function of the seed, the node and the batch index, so the history need not hold it."""

import io
import math
import zlib
from dataclasses import dataclass

import numpy as np

Arrays = dict[str, np.ndarray]
BLOCKAGE_HORIZON_COUNT = 8
INITIAL_BATCH_INDEX = 0
INITIAL_ROW_COUNT = 300
QUERY_ROW_COUNT = 32
TEST_ROW_COUNT = 2000
NEEDLE_BYTES = 8
OUTPUT_NAMES = {"beam": "scores", "blockage": "probabilities"}


@dataclass(frozen=True)
class SampleSource:
    """Readings are random Fourier features of a bearing and a distance, which determine the two labels.

    Without `is_labelled`, batches are stored but do not train, so they leave a running cluster's scores unchanged.
    """

    seed: int
    node_id: str
    input_shapes: dict[str, list[int]]
    tasks: list[str]
    beam_count: int
    is_labelled: bool

    def create_generator(self, *labels: object) -> np.random.Generator:
        return np.random.default_rng([self.seed, *(zlib.crc32(str(label).encode()) for label in labels)])

    def create_batch(self, batch_index: int) -> Arrays:
        generator = self.create_generator(self.node_id, batch_index)
        row_count = INITIAL_ROW_COUNT if batch_index == INITIAL_BATCH_INDEX else int(generator.integers(1, 5))
        arrays = self._render_rows(row_count, generator)
        if not self.is_labelled:
            arrays["beam"][:], arrays["blockage"][:] = -1, np.nan
        ids = np.array([f"audit-{self.seed}-{batch_index}-{row_index}" for row_index in range(row_count)])
        return {"id": ids, **{name: arrays[name] for name in [*self.input_shapes, *self.tasks]}}

    def create_queries(self) -> Arrays:
        """Return the rows from which all prediction requests are drawn, with their labels. None is ingested."""
        return self._render_rows(QUERY_ROW_COUNT, self.create_generator(self.node_id, "queries"))

    def create_test_set(self, name: str = "test") -> Arrays:
        """Return the rows on which the node is scored in every round, or as many others for another `name`."""
        return self._render_rows(TEST_ROW_COUNT, self.create_generator(self.node_id, name))

    def _render_rows(self, row_count: int, generator: np.random.Generator) -> Arrays:
        latents = generator.uniform(size=(row_count, 2))
        arrays = {}
        for sensor, shape in self.input_shapes.items():
            frequencies = self.create_generator(sensor).normal(0, 3, (3, math.prod(shape)))
            readings = np.sin(latents @ frequencies[:2] + frequencies[2])
            readings += generator.normal(0, 0.03, readings.shape)
            arrays[sensor] = readings.reshape(row_count, *shape).astype(np.float32)
        arrays["beam"] = (latents[:, 0] * self.beam_count).astype(np.int64)
        arrays["blockage"] = (latents[:, 1:] < np.linspace(0.3, 0.6, BLOCKAGE_HORIZON_COUNT)).astype(np.float32)
        return arrays


def encode_archive(arrays: Arrays) -> bytes:
    buffer = io.BytesIO()
    np.savez(buffer, **arrays)
    return buffer.getvalue()


def compute_signatures(outputs: np.ndarray) -> list[float]:
    """Reduce each row of (rows, width) outputs to one number, which changes with any of its values."""
    return (outputs.astype(np.float64) @ np.cos(np.arange(outputs.shape[1]))).tolist()


def extract_needles(rows: np.ndarray) -> list[str]:
    """Return the first NEEDLE_BYTES of each row as float32 and as float16, in hexadecimal."""
    return [row.astype(dtype).tobytes()[:NEEDLE_BYTES].hex() for row in rows for dtype in (np.float32, np.float16)]
