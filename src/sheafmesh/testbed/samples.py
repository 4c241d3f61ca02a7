"""Each node's samples, from the synthetic city or from recordings, with the events that change them and partial sweeps.

A node's samples are numbered from 0 in order of arrival. Those of round 0 are its initial samples; those of round
r >= 1 arrive at time r. A bus carries its site with it: a move changes its links, not its data.
"""

from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Protocol

import msgspec
import numpy as np
from numpy.typing import NDArray

from sheafmesh.config import InputError, NodeConfig
from sheafmesh.config.site_changes import SiteChange
from sheafmesh.storage.types import FloatArray, SampleBatch
from sheafmesh.tasks import get_tasks
from sheafmesh.tasks.beam.layout import BeamLayout
from sheafmesh.tasks.beam.task import BeamTask
from sheafmesh.testbed.city import City
from sheafmesh.testbed.input_shifts import shift_batch
from sheafmesh.testbed.scenario import Event
from sheafmesh.testbed.seeding import derive_rng, derive_seed


class Evaluation(Protocol):
    """The samples on which one node's models are scored at one time."""

    def render_test_samples(self) -> SampleBatch:
        """Return the test set, which is the same for the mesh and the references."""

    def render_folds(self) -> list[tuple[SampleBatch, SampleBatch | None]]:
        """Return pairs of validation samples and the part of the test set that they stand for; None is all of it."""

    def compute_digest(self) -> bytes:
        """Return bytes that determine the samples."""


@dataclass(frozen=True)
class ShiftedEvaluation:
    """The samples of `original` during the `input_shift` `events`."""

    original: Evaluation
    events: Sequence[Event]
    seed: int

    def render_test_samples(self) -> SampleBatch:
        return self._shift_samples(self.original.render_test_samples())

    def render_folds(self) -> list[tuple[SampleBatch, SampleBatch | None]]:
        return [
            (self._shift_samples(validation), None if test is None else self._shift_samples(test))
            for validation, test in self.original.render_folds()
        ]

    def compute_digest(self) -> bytes:
        return self.original.compute_digest() + msgspec.json.encode((self.events, self.seed))

    def _shift_samples(self, batch: SampleBatch) -> SampleBatch:
        return shift_batch(batch, self.events, derive_rng(self.seed, len(batch)))


class SampleSource(ABC):
    """Training samples, test samples and requests. Equal arguments give equal samples in any process."""

    def __init__(self, city: City) -> None:
        self._city = city
        self._scenario = city.scenario
        self._sample_counts: dict[int, NDArray[np.int32]] = {}
        self._dead_sensor_events: dict[int, list[Event]] = defaultdict(list)
        self._shift_events: dict[int, list[Event]] = defaultdict(list)
        self.bad_label_nodes: set[int] = set()
        """The nodes whose training labels are all random, for the whole run."""
        for event_index, event in enumerate(self._scenario.events):
            if event.kind == "dead_sensor":
                for index in city.draw_targets(event_index):
                    self._dead_sensor_events[index].append(event)
            elif event.kind == "input_shift":
                if not city.list_targets(event):
                    raise InputError(f"event[{event_index}].sensor = {event.sensor!r}, but no target has that sensor")
                for index in city.draw_targets(event_index):
                    self._shift_events[index].append(event)
            elif event.kind == "bad_labels":
                self.bad_label_nodes.update(city.draw_targets(event_index))

    def get_sample_count(self, index: int, last_round: int) -> int:
        """Return the number of samples that have arrived by `last_round`, inclusive."""
        if index not in self._sample_counts:
            node = self._city.nodes[index]
            arrivals = self._city.draw_arrivals(index, node.group)
            self._sample_counts[index] = np.cumsum([node.initial_sample_count, *arrivals], dtype=np.int32)
        counts = self._sample_counts[index]
        return int(counts[min(last_round, len(counts) - 1)]) if last_round >= 0 else 0

    def get_pre_drift_sample_count(self, index: int, time: float) -> int | None:
        """Return the number of samples from before the node's first drift, or None if none has begun by `time`."""
        return None

    def list_moves(self, index: int, time: float, is_declared: bool = True) -> list[int]:
        """Return the number of samples before each move of the node's antenna that has begun by `time`, ascending.

        The moves are those that the node is told of, or without `is_declared` those of every drift.
        """
        return []

    def get_sample_range(self, index: int, round_number: int) -> range:
        """Return the numbers of the samples of one round."""
        return range(self.get_sample_count(index, round_number - 1), self.get_sample_count(index, round_number))

    def render_round_samples(self, index: int, round_number: int) -> SampleBatch:
        """Return the training samples of one round, which may be none."""
        batch = self._render_arrivals(index, round_number)
        if index in self.bad_label_nodes:
            rng = derive_rng(self._scenario.seed, "bad_labels", index, round_number)
            labels = {task: self._randomize_labels(index, task, values, rng) for task, values in batch.labels.items()}
            batch = replace(batch, labels=labels)
        if round_number == 0:
            return batch
        batch = self._shift_inputs(
            self._mask_unswept_beams(batch, index, round_number), "training", index, round_number
        )
        return self._mask_dead_sensor(batch, index, round_number)

    def render_training_samples(self, index: int, last_round: int) -> SampleBatch:
        """Return all training samples that have arrived by `last_round`, in order."""
        rounds = [0, *(number for number in range(1, last_round + 1) if self.get_sample_range(index, number))]
        return concatenate_batches([self.render_round_samples(index, number) for number in rounds])

    def render_request_inputs(self, index: int, round_number: int, count: int) -> dict[str, FloatArray]:
        """Return the inputs of prediction requests in that round."""
        batch = self._render_stream("requests", index, round_number, count)
        batch = self._shift_inputs(batch, "requests", index, round_number)
        return dict(self._mask_dead_sensor(batch, index, round_number).inputs)

    def render_validation_samples(self, index: int, round_number: int, count: int) -> SampleBatch:
        """Return samples from the node's site at that round on which no node trains."""
        batch = self._render_stream("validation", index, round_number, count)
        return self._shift_inputs(batch, "validation", index, round_number)

    def get_evaluation(self, config: NodeConfig, time: float) -> Evaluation:
        """Return the samples for scoring the node of `config` at `time`, which ends the round that it served."""
        index, evaluation = self._city.index_by_id[config.id], self._get_unshifted_evaluation(config, time)
        events = [event for event in self._shift_events.get(index, ()) if event.start_time < time <= event.end_time]
        seed = derive_seed(self._scenario.seed, "input_shift", index)
        return ShiftedEvaluation(evaluation, events, seed) if events else evaluation

    @abstractmethod
    def _get_unshifted_evaluation(self, config: NodeConfig, time: float) -> Evaluation:
        """Return the result of `get_evaluation` without any `input_shift`."""

    @abstractmethod
    def _render_arrivals(self, index: int, round_number: int) -> SampleBatch:
        """Return the samples of `get_sample_range`, before any event changes them."""

    @abstractmethod
    def _render_stream(self, stream: str, index: int, round_number: int, count: int) -> SampleBatch:
        """Return `count` samples that are not for training, from the random stream named `stream`."""

    @abstractmethod
    def _randomize_labels(self, index: int, task: str, labels: FloatArray, rng: np.random.Generator) -> FloatArray:
        """Return well-formed labels of the same shape that are independent of the inputs."""

    def _shift_inputs(self, batch: SampleBatch, stream: str, index: int, round_number: int) -> SampleBatch:
        events = [item for item in self._shift_events.get(index, ()) if item.start_time <= round_number < item.end_time]
        if not events:
            return batch
        return shift_batch(batch, events, derive_rng(self._scenario.seed, "input_shift", stream, index, round_number))

    def _mask_unswept_beams(self, batch: SampleBatch, index: int, round_number: int) -> SampleBatch:
        """Keep the powers of `swept_beam_count` random beams of each row, relative to the strongest of those."""
        swept_count = self._city.nodes[index].group.swept_beam_count
        if swept_count is None or "beam" not in batch.labels:
            return batch
        labels, rng = batch.labels["beam"], derive_rng(self._scenario.seed, "sweeps", index, round_number)
        recording = self._city.nodes[index].recording
        task = get_tasks(recording.config)["beam"] if recording else None
        layout = task.layout if isinstance(task, BeamTask) else BeamLayout(labels.shape[1])
        powers = layout.select_sweeps(labels).reshape(-1, layout.beam_count)
        is_swept = rng.permuted(np.broadcast_to(np.arange(powers.shape[1]) < swept_count, powers.shape), axis=1)
        powers = np.where(is_swept, powers, np.float32("nan"))
        peaks = np.fmax.reduce(powers, axis=1, keepdims=True)
        peaks = np.where(peaks > 0, peaks, np.float32("nan"))
        parts = [(powers / peaks).reshape(-1, layout.score_count)]
        if labels.shape[1] > layout.score_count:  # The peaks in dB of a forecast task.
            parts.append(labels[:, layout.score_count :] + 10 * np.log10(peaks).reshape(-1, layout.sweep_count))
        return replace(batch, labels={**batch.labels, "beam": np.hstack(parts)})

    def _mask_dead_sensor(self, batch: SampleBatch, index: int, round_number: int) -> SampleBatch:
        events = self._dead_sensor_events.get(index, ())
        if not any(event.start_time <= round_number < event.end_time for event in events):
            return batch
        sensor = self._city.nodes[index].sensors[0]
        return replace(batch, inputs={**batch.inputs, sensor: np.full(batch.inputs[sensor].shape, np.nan, np.float32)})


def describe_move(sample_count: int) -> SiteChange:
    """Return the declaration of the move that follows a node's first `sample_count` samples."""
    return SiteChange(id=f"after-{sample_count}", kind="antenna", time=0)


def concatenate_batches(batches: Sequence[SampleBatch]) -> SampleBatch:
    """Join batches that have the same sensors and tasks."""
    if len(batches) == 1:
        return batches[0]
    return SampleBatch(
        {sensor: np.concatenate([batch.inputs[sensor] for batch in batches]) for sensor in batches[0].inputs},
        {task: np.concatenate([batch.labels[task] for batch in batches]) for task in batches[0].labels},
    )
