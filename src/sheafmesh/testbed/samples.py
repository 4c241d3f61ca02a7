"""Each node's samples, rendered on demand from the seed, with the events `drift`, `dead_sensor` and `bad_labels`.

A node's samples are numbered from 0 in order of arrival. Those of round 0 are its initial samples; those of round
r >= 1 arrive at time r. A bus carries its site with it: a move changes its links, not its data.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from sheafmesh.storage.types import FloatArray, SampleBatch
from sheafmesh.testbed.city import City
from sheafmesh.testbed.scenario import Event
from sheafmesh.testbed.scenes import SiteParameters, draw_sites, interpolate_sites, render_samples
from sheafmesh.testbed.seeding import derive_rng, derive_seed


class SampleSource:
    """Training samples, validation samples and requests. Equal arguments give equal samples in any process."""

    def __init__(self, city: City) -> None:
        self._city = city
        self._scenario = city.scenario
        self._sites: dict[tuple[int, int], SiteParameters] = {}
        self._sample_counts: dict[int, NDArray[np.int32]] = {}
        self._drifts: dict[int, list[tuple[int, Event]]] = defaultdict(list)
        self._dead_sensor_events: dict[int, list[Event]] = defaultdict(list)
        self.bad_label_nodes: set[int] = set()
        """The nodes whose training labels are all random, for the whole run."""
        for event_index, event in enumerate(self._scenario.events):
            if event.kind == "drift":
                for index in city.list_targets(event):
                    self._drifts[index].append((event_index, event))
            elif event.kind == "dead_sensor":
                for index in city.draw_targets(event_index):
                    self._dead_sensor_events[index].append(event)
            elif event.kind == "bad_labels":
                self.bad_label_nodes.update(city.draw_targets(event_index))

    def get_site(self, index: int, time: float) -> SiteParameters:
        """Return the node's site parameters at `time`."""
        site = self._draw_site(index, self._scenario.seed)
        for event_index, event in sorted(self._drifts.get(index, ()), key=lambda drift: drift[1].start_time):
            progress = min((time - event.start_time) / (event.end_time - event.start_time), 1.0)
            if progress > 0:
                destination = self._draw_site(index, derive_seed(self._scenario.seed, "drift", event_index))
                site = interpolate_sites(site, destination, progress * event.fraction)
        return site

    def get_sample_count(self, index: int, last_round: int) -> int:
        """Return the number of samples that have arrived by `last_round`, inclusive."""
        if index not in self._sample_counts:
            node = self._city.nodes[index]
            rng = derive_rng(self._scenario.seed, "arrivals", index)
            arrivals = rng.poisson(node.group.sample_rate_per_round, self._scenario.round_count - 1)
            self._sample_counts[index] = np.cumsum([node.initial_sample_count, *arrivals], dtype=np.int32)
        counts = self._sample_counts[index]
        return int(counts[min(last_round, len(counts) - 1)]) if last_round >= 0 else 0

    def get_pre_drift_sample_count(self, index: int, time: float) -> int | None:
        """Return the number of samples from before the node's first drift, or None if none has begun by `time`."""
        start_time = min((event.start_time for _, event in self._drifts.get(index, ())), default=time)
        return self.get_sample_count(index, int(start_time)) if start_time < time else None

    def get_sample_range(self, index: int, round_number: int) -> range:
        """Return the numbers of the samples of one round."""
        return range(self.get_sample_count(index, round_number - 1), self.get_sample_count(index, round_number))

    def render_round_samples(self, index: int, round_number: int) -> SampleBatch:
        """Return the training samples of one round, which may be none."""
        count = len(self.get_sample_range(index, round_number))
        batch = self._render_stream("training", index, round_number, count)
        if index in self.bad_label_nodes:
            rng = derive_rng(self._scenario.seed, "bad_labels", index, round_number)
            batch = replace(batch, labels={task: _randomize_labels(task, y, rng) for task, y in batch.labels.items()})
        return self._mask_dead_sensor(batch, index, round_number) if round_number > 0 else batch

    def render_training_samples(self, index: int, last_round: int) -> SampleBatch:
        """Return all training samples that have arrived by `last_round`, in order."""
        rounds = [0, *(number for number in range(1, last_round + 1) if self.get_sample_range(index, number))]
        return concatenate_batches([self.render_round_samples(index, number) for number in rounds])

    def render_validation_samples(self, index: int, round_number: int, count: int) -> SampleBatch:
        """Return fresh samples from the node's site at that round, independent of its training and test samples."""
        return self._render_stream("validation", index, round_number, count)

    def render_request_inputs(self, index: int, round_number: int, count: int) -> dict[str, FloatArray]:
        """Return the inputs of prediction requests in that round."""
        batch = self._render_stream("requests", index, round_number, count)
        return dict(self._mask_dead_sensor(batch, index, round_number).inputs)

    def _render_stream(self, stream: str, index: int, round_number: int, count: int) -> SampleBatch:
        node = self._city.nodes[index]
        rng = derive_rng(self._scenario.seed, stream, index, round_number)
        return render_samples(self.get_site(index, round_number), node.sensors, node.tasks, count, rng)

    def _draw_site(self, index: int, seed: int) -> SiteParameters:
        if (index, seed) not in self._sites:
            node, scenario = self._city.nodes[index], self._scenario
            (self._sites[index, seed],) = draw_sites(
                seed, node.area, [node.position], scenario.yaw_noise_rad, scenario.codebook_count, [node.id]
            )
        return self._sites[index, seed]

    def _mask_dead_sensor(self, batch: SampleBatch, index: int, round_number: int) -> SampleBatch:
        events = self._dead_sensor_events.get(index, ())
        if not any(event.start_time <= round_number < event.end_time for event in events):
            return batch
        sensor = self._city.nodes[index].sensors[0]
        return replace(batch, inputs={**batch.inputs, sensor: np.full_like(batch.inputs[sensor], np.nan)})


def concatenate_batches(batches: Sequence[SampleBatch]) -> SampleBatch:
    """Join batches that have the same sensors and tasks."""
    return SampleBatch(
        {sensor: np.concatenate([batch.inputs[sensor] for batch in batches]) for sensor in batches[0].inputs},
        {task: np.concatenate([batch.labels[task] for batch in batches]) for task in batches[0].labels},
    )


def _randomize_labels(task: str, labels: FloatArray, rng: np.random.Generator) -> FloatArray:
    """Return well-formed labels that are independent of the inputs: shifted beam powers, or fair coin flips."""
    if task == "blockage":
        return (rng.random(labels.shape) < 0.5).astype(np.float32)
    row_count, beam_count = labels.shape
    columns = (np.arange(beam_count) + rng.integers(beam_count, size=(row_count, 1))) % beam_count
    return np.take_along_axis(labels, columns, axis=1)
