"""Applies the plain beam task's rotations, local experts and label stalk to rows of several sweeps."""

from dataclasses import dataclass

import numpy as np

from sheafmesh.storage.types import FloatArray
from sheafmesh.tasks.beam.layout import BeamLayout
from sheafmesh.tasks.drift.protocols import Indices, LabelExperts, Rotations
from sheafmesh.tasks.stalk import LabelCode, LabelStalk, Matrix


@dataclass(frozen=True)
class SweepRotations:
    """Implements `Rotations`. A move shifts all sweeps of a row, and keeps their peaks."""

    layout: BeamLayout
    rotations: Rotations

    def list_shifts(self) -> list[float]:
        return self.rotations.list_shifts()

    def align_labels(self, labels: FloatArray, periods: Indices) -> FloatArray:
        layout = self.layout
        sweeps = layout.select_sweeps(labels).reshape(-1, layout.beam_count)
        aligned = self.rotations.align_labels(sweeps, periods.repeat(layout.sweep_count))
        is_missing = np.isnan(aligned).all(axis=1).reshape(len(labels), layout.sweep_count)
        peaks = np.where(is_missing, np.float32("nan"), labels[:, layout.score_count :])
        return np.hstack([aligned.reshape(len(labels), layout.score_count), peaks])


@dataclass(frozen=True)
class SweepExperts:
    """Implements `LabelExperts`. The first horizon's scores select an expert, which then applies to all targets."""

    layout: BeamLayout
    experts: LabelExperts

    @property
    def shift_count(self) -> int:
        return self.experts.shift_count

    def compute_gains(self, targets: FloatArray, references: FloatArray) -> FloatArray:
        beams = slice(self.layout.beam_count)
        return self.experts.compute_gains(targets[:, beams], references[:, beams])

    def shift_targets(self, targets: FloatArray, shifts: Indices) -> FloatArray:
        blocks, block_count = targets.reshape(-1, self.layout.beam_count), targets.shape[1] // self.layout.beam_count
        return self.experts.shift_targets(blocks, shifts.repeat(block_count)).reshape(targets.shape)

    def number_runs(self, targets: FloatArray) -> Indices:
        return self.experts.number_runs(targets[:, : self.layout.beam_count])


@dataclass(frozen=True)
class SweepStalk:
    """Implements `LabelStalk`. A measurement recurs at each horizon, so only one horizon contributes to the section."""

    layout: BeamLayout
    stalk: LabelStalk

    def align_section(self, received: Matrix, section: Matrix | None) -> Matrix | None:
        return self.stalk.align_section(received, section)

    def compute_contribution(self, labels: FloatArray) -> Matrix | None:
        return self.stalk.compute_contribution(self._select_labelled_sweeps(labels))

    def compute_harmonics(self, labels: FloatArray, count: int) -> Matrix | None:
        layout = self.layout
        if (basis := self.stalk.compute_harmonics(self._select_labelled_sweeps(labels), count)) is None:
            return None
        basis = np.tile(basis, (layout.sweep_count, 1)) / layout.sweep_count**0.5
        return np.vstack([basis, np.zeros_like(basis)]) if layout.has_powers else basis

    def encode_labels(self, labels: FloatArray, section: Matrix | None) -> list[LabelCode]:
        """Each horizon has a column of codes, and all share one table."""
        sweeps = self.layout.fill_horizons(self.layout.select_sweeps(labels))
        is_labelled, results = ~np.isnan(sweeps).all(axis=2), []
        for item in self.stalk.encode_labels(sweeps[is_labelled], section):
            codes = np.full(is_labelled.shape, np.nan)
            codes[is_labelled] = item.codes
            results.append(item._replace(codes=codes))
        return results

    def _select_labelled_sweeps(self, labels: FloatArray) -> FloatArray:
        sweeps = self.layout.select_main_sweeps(labels)
        return np.asarray(sweeps[~np.isnan(sweeps).all(axis=1)])
