"""The local experts of the beam task: the reference shifted by each number of beams, and each fixed beam."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray

PICK_EXPONENT = 4  # An expert picks each beam in proportion to this power of its output.
MAX_RUN_STEP_BEAMS = 1

Indices = NDArray[np.intp]


@dataclass(frozen=True)
class BeamExperts:
    """Implements `LabelExperts`. `order` lists the beams by angle."""

    order: Indices

    @property
    def shift_count(self) -> int:
        return len(self.order)

    def compute_gains(self, targets: FloatArray, references: FloatArray) -> FloatArray:
        """An expert's gain is the mean target of its picks. A fixed beam's picks have the references' mean lobe."""
        targets, references = targets[:, self.order], references[:, self.order].clip(min=0)
        references = references / references.max(axis=1, keepdims=True).clip(min=1e-9)
        picks = references**PICK_EXPONENT
        picks /= picks.sum(axis=1, keepdims=True).clip(min=1e-9)
        lobe = _roll_rows(picks, -picks.argmax(axis=1)).mean(axis=0)
        spectra = np.fft.rfft(targets)
        parts = [np.fft.irfft(spectra * np.fft.rfft(item).conj(), self.shift_count) for item in (picks, lobe)]
        gains = np.hstack(parts).astype(np.float32)
        return np.asarray(gains / max(float(np.median(gains.max(axis=1))), 1e-9))

    def shift_targets(self, targets: FloatArray, shifts: Indices) -> FloatArray:
        return _roll_rows(targets[:, self.order], shifts)[:, self.order.argsort()]

    def number_runs(self, targets: FloatArray) -> Indices:
        best_beams = targets[:, self.order].argmax(axis=1)
        return np.cumsum(np.abs(np.diff(best_beams, prepend=0)) > MAX_RUN_STEP_BEAMS)


def _roll_rows(values: FloatArray, shifts: Indices) -> FloatArray:
    columns = (np.arange(values.shape[1]) - shifts[:, None]) % values.shape[1]
    return np.take_along_axis(values, columns, axis=1)
