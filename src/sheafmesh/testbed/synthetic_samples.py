"""The synthetic city's samples, rendered on demand from the seed, with the event `drift`."""

from collections import defaultdict
from dataclasses import dataclass

import msgspec
import numpy as np

from sheafmesh.config import NodeConfig
from sheafmesh.storage.types import FloatArray, SampleBatch
from sheafmesh.testbed.city import City
from sheafmesh.testbed.samples import SampleSource
from sheafmesh.testbed.scenario import Event
from sheafmesh.testbed.scenes import SiteParameters, draw_sites, interpolate_sites, render_samples
from sheafmesh.testbed.scoring import render_test_samples
from sheafmesh.testbed.seeding import derive_rng, derive_seed
from sheafmesh.testbed.sites import create_rng

VALIDATION_SAMPLE_COUNT = 500
MAX_MOVE_COUNT = 8  # A gradual drift is declared as up to this many moves.


@dataclass(frozen=True)
class SyntheticEvaluation:
    """Fresh test and validation samples of one site."""

    config: NodeConfig
    site: SiteParameters
    seed: int

    def render_test_samples(self) -> SampleBatch:
        return render_test_samples(self.config, self.site, self.seed)

    def render_folds(self) -> list[tuple[SampleBatch, SampleBatch | None]]:
        config, rng = self.config, create_rng(self.seed, "validation", self.config.id)
        return [(render_samples(self.site, config.sensors, config.tasks, VALIDATION_SAMPLE_COUNT, rng), None)]

    def compute_digest(self) -> bytes:
        return msgspec.json.encode((self.config.id, self.site, self.seed))


class SyntheticSamples(SampleSource):
    """Every sample is an independent scene at the node's site."""

    def __init__(self, city: City) -> None:
        super().__init__(city)
        self._sites: dict[tuple[int, int], SiteParameters] = {}
        self._drifts: dict[int, list[tuple[int, Event]]] = defaultdict(list)
        for event_index, event in enumerate(self._scenario.events):
            for index in city.list_targets(event) if event.kind == "drift" else ():
                self._drifts[index].append((event_index, event))

    def get_site(self, index: int, time: float) -> SiteParameters:
        """Return the node's site parameters at `time`."""
        site = self._draw_site(index, self._scenario.seed)
        for event_index, event in sorted(self._drifts.get(index, ()), key=lambda drift: drift[1].start_time):
            progress = min((time - event.start_time) / (event.end_time - event.start_time), 1.0)
            if progress > 0:
                destination = self._draw_site(index, derive_seed(self._scenario.seed, "drift", event_index))
                site = interpolate_sites(site, destination, progress * event.fraction)
        return site

    def get_pre_drift_sample_count(self, index: int, time: float) -> int | None:
        start_time = min((event.start_time for _, event in self._drifts.get(index, ())), default=time)
        return self.get_sample_count(index, int(start_time)) if start_time < time else None

    def list_moves(self, index: int, time: float, is_declared: bool = True) -> list[int]:
        counts = set()
        for _, event in self._drifts.get(index, ()):
            rounds = np.linspace(*event.round_range, MAX_MOVE_COUNT).round().astype(int).tolist()
            if event.is_declared or not is_declared:
                counts |= {self.get_sample_count(index, number) for number in rounds if number < time}
        return sorted(counts - {0})

    def _get_unshifted_evaluation(self, config: NodeConfig, time: float) -> SyntheticEvaluation:
        return SyntheticEvaluation(config, self.get_site(self._city.index_by_id[config.id], time), self._scenario.seed)

    def _render_arrivals(self, index: int, round_number: int) -> SampleBatch:
        return self._render_stream("training", index, round_number, len(self.get_sample_range(index, round_number)))

    def _render_stream(self, stream: str, index: int, round_number: int, count: int) -> SampleBatch:
        node = self._city.nodes[index]
        rng = derive_rng(self._scenario.seed, stream, index, round_number)
        return render_samples(self.get_site(index, round_number), node.sensors, node.tasks, count, rng)

    def _randomize_labels(self, index: int, task: str, labels: FloatArray, rng: np.random.Generator) -> FloatArray:
        """Return fair coin flips for blockage, and beam powers that are shifted by a random number of beams."""
        if task == "blockage":
            return (rng.random(labels.shape) < 0.5).astype(np.float32)
        row_count, beam_count = labels.shape
        columns = (np.arange(beam_count) + rng.integers(beam_count, size=(row_count, 1))) % beam_count
        return np.take_along_axis(labels, columns, axis=1)

    def _draw_site(self, index: int, seed: int) -> SiteParameters:
        if (index, seed) not in self._sites:
            node, scenario = self._city.nodes[index], self._scenario
            (self._sites[index, seed],) = draw_sites(
                seed, node.area, [node.position], scenario.yaw_noise_rad, scenario.codebook_count, [node.id]
            )
        return self._sites[index, seed]
