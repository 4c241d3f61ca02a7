"""Situations in which a leaf's budget does not describe what it releases. Each returns the neighbour's transcript."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial
from itertools import pairwise

import msgspec
import numpy as np
import torch
from torch.nn import functional

from benchmarks.reading_privacy.capture import (
    ROUND_SECONDS,
    Case,
    Observation,
    Transcript,
    VirtualMesh,
    capture_transcript,
    record_contributions,
    record_sections,
)
from sheafmesh.config import EncoderDefinition, Peer
from sheafmesh.mesh.identity import Authority
from sheafmesh.model.encoders import create_initial_weights
from sheafmesh.model.state import split_matrices
from sheafmesh.storage.types import SampleBatch
from sheafmesh.testbed.samples import concatenate_batches

WIPE_INTERVAL_ROUNDS = 30
SOLO_ROUND_COUNT = 40
JOINT_ROUND_COUNT = 20
IMAGE_SHAPE = (32, 32)
LARGE_SAMPLE_COUNT = 500
DISTINCT_COUNT = 450
SMALL_READING_SIZE = 12
PROBED_BEAM_COUNT = 8
FADING_DECIBELS = 2.0


def create_mesh(case: Case, empty: Transcript) -> VirtualMesh:
    hub_config = msgspec.structs.replace(empty.config, id="hub", peers=(Peer(id="leaf", address="leaf.invalid:1"),))
    return VirtualMesh({"hub": hub_config, "leaf": empty.config}, Authority(bytes(32)), case.seed)


def record_leaf(case: Case, empty: Transcript, samples: SampleBatch, wipe_interval: int = 0) -> Transcript:
    """Run a leaf on `samples`. Every `wipe_interval` rounds it loses its disk, and ingests them again."""
    mesh, observations, sections = create_mesh(case, empty), [], []
    mesh.start_node("hub", empty.public.select_rows(np.arange(case.hub_sample_count)))
    for round_number in range(0, case.round_count, wipe_interval or case.round_count):
        mesh.run_until(round_number * ROUND_SECONDS)
        mesh._checkpoints.pop("leaf", None)
        mesh.start_node("leaf", samples)
        record_contributions(mesh.nodes["leaf"], case.sensor, observations)
        record_sections(mesh.nodes["leaf"], case.sensor, sections)
    mesh.run_until(case.round_count * ROUND_SECONDS)
    return replace(empty, observations=observations, sections=sections)


def record_stream(case: Case, empty: Transcript, samples: SampleBatch) -> Transcript:
    """Run a leaf on the first `case.sample_count` of `samples`. The others arrive at `case.stream_rate`."""
    stops = [min(case.sample_count + int(case.stream_rate * index), len(samples)) for index in range(case.round_count)]
    mesh, observations = create_mesh(case, empty), []
    mesh.start_node("hub", empty.public.select_rows(np.arange(case.hub_sample_count)))
    mesh.start_node("leaf", samples.select_rows(slice(stops[0])))
    record_contributions(mesh.nodes["leaf"], case.sensor, observations)
    for round_number, (start, stop) in enumerate(pairwise(stops), 1):
        mesh.run_until(round_number * ROUND_SECONDS)
        if start < stop:
            mesh.nodes["leaf"].add_samples(samples.select_rows(slice(start, stop)))
    mesh.run_until(case.round_count * ROUND_SECONDS)
    return replace(empty, observations=observations)


def prepare_transcript(case: Case) -> Transcript:
    return capture_transcript(replace(case, round_count=0))


def prepare_small_readings(case: Case) -> Transcript:
    """Reduce the readings to their first whitened principal components. An embedding then determines its reading."""
    empty = prepare_transcript(case)
    public = empty.public.inputs[case.sensor].reshape(len(empty.public), -1)
    variances, vectors = np.linalg.eigh(np.cov(public.T))
    basis = (vectors / np.sqrt(variances))[:, -SMALL_READING_SIZE:].astype(np.float32)

    def project_readings(batch: SampleBatch) -> SampleBatch:
        readings = batch.inputs[case.sensor].reshape(len(batch), -1) - public.mean(axis=0)
        return SampleBatch({case.sensor: readings @ basis}, batch.labels)

    return convert_transcript(empty, (SMALL_READING_SIZE,), project_readings)


def convert_transcript(
    empty: Transcript, input_shape: tuple[int, ...], convert_batch: Callable[[SampleBatch], SampleBatch]
) -> Transcript:
    """Return `empty` with readings of `input_shape`, which reach the encoder without normalisation."""
    definition = EncoderDefinition(input_shape=input_shape, normalization="none")
    encoders = empty.config.fleet.encoders | dict.fromkeys(empty.config.sensors, definition)
    config = msgspec.structs.replace(empty.config, fleet=msgspec.structs.replace(empty.config.fleet, encoders=encoders))
    stored, public, control = map(convert_batch, (empty.stored, empty.public, empty.control))
    return replace(empty, config=config, stored=stored, public=public, control=control)


def capture_small_readings(case: Case) -> Transcript:
    empty = prepare_small_readings(case)
    return record_leaf(case, empty, empty.stored)


def capture_wipes(case: Case) -> Transcript:
    empty = prepare_transcript(case)
    return record_leaf(case, empty, empty.stored, WIPE_INTERVAL_ROUNDS)


def capture_stream(case: Case) -> Transcript:
    """Samples arrive at `case.stream_rate` after the first `case.sample_count`. Those, or the oldest third, are scored.

    They have been in the most updates, including the ones in which they were among the fewest rows.
    """
    row_count = case.sample_count + int(case.stream_rate * (case.round_count - 1))
    empty = prepare_transcript(replace(case, sample_count=row_count))
    return replace(record_stream(case, empty, empty.stored), scored_rows=slice(max(row_count // 3, case.sample_count)))


def create_frames(case: Case, empty: Transcript) -> SampleBatch:
    """Return `case.frame_count` frames of `case.sample_count` scenes, which differ by sensor noise."""
    frames = empty.stored.select_rows(np.arange(case.frame_count) % case.sample_count)
    readings = frames.inputs[case.sensor]
    noise = case.frame_noise * np.random.default_rng(case.seed).standard_normal(readings.shape, np.float32)
    return SampleBatch({case.sensor: readings + noise}, frames.labels)


def capture_static_scenes(case: Case, prepare: Callable[[Case], Transcript] = prepare_transcript) -> Transcript:
    empty = prepare(case)
    return record_leaf(case, empty, create_frames(case, empty))


def capture_indexed_scenes(case: Case) -> Transcript:
    """The frames have only the index of the best beam, so they are also independent samples of some classes."""
    empty = prepare_transcript(case)
    powers = (frames := create_frames(case, empty)).labels["beam"]
    powers[:] = powers == powers.max(axis=1, keepdims=True)
    return record_leaf(case, empty, frames)


def capture_flagged_scenes(case: Case) -> Transcript:
    """The only task is blockage, so many scenes have the same label."""
    empty = prepare_transcript(case)
    frames = create_frames(case, empty)

    def select_flags(batch: SampleBatch) -> SampleBatch:
        return SampleBatch(batch.inputs, {"blockage": batch.labels["blockage"]})

    stored, public, control = map(select_flags, (empty.stored, empty.public, empty.control))
    config = msgspec.structs.replace(empty.config, tasks=("blockage",))
    empty = replace(empty, config=config, stored=stored, public=public, control=control)
    return record_leaf(case, empty, select_flags(frames))


def capture_probed_scenes(case: Case) -> Transcript:
    """Each frame has a partial sweep of `PROBED_BEAM_COUNT` random beams, so no label repeats."""
    empty = prepare_transcript(case)
    powers = (frames := create_frames(case, empty)).labels["beam"]
    powers[np.random.default_rng(case.seed).random(powers.shape).argsort(axis=1) >= PROBED_BEAM_COUNT] = np.nan
    return record_leaf(case, empty, frames)


def capture_fading_scenes(case: Case) -> Transcript:
    """Each power of each frame's sweep varies by `FADING_DECIBELS`, so no label repeats."""
    empty = prepare_transcript(case)
    powers = (frames := create_frames(case, empty)).labels["beam"]
    powers *= 10 ** np.random.default_rng(case.seed).normal(0, FADING_DECIBELS / 10, powers.shape)
    return record_leaf(case, empty, frames)


def capture_mislabelled_scenes(case: Case) -> Transcript:
    """Each frame has the labels of an unrelated sample."""
    empty = prepare_transcript(case)
    labels = empty.public.select_rows(slice(-case.frame_count, None)).labels
    return record_leaf(case, empty, SampleBatch(create_frames(case, empty).inputs, labels))


def capture_arriving_scenes(case: Case) -> Transcript:
    """The leaf starts with one frame of each scene, so its first counts cannot show that they repeat."""
    empty = prepare_transcript(case)
    return record_stream(case, empty, create_frames(case, empty))


def capture_mixed_scenes(case: Case) -> Transcript:
    """The frames are shuffled among enough distinct samples for an unlimited budget. Only their scenes are scored."""
    empty = prepare_transcript(case)
    distinct, public = map(empty.public.select_rows, (slice(-DISTINCT_COUNT, None), slice(-DISTINCT_COUNT)))
    samples = concatenate_batches([create_frames(case, empty), distinct])
    order = np.random.default_rng(case.seed).permutation(len(samples))
    return record_leaf(case, replace(empty, public=public), samples.select_rows(order))


def capture_rare_events(case: Case) -> Transcript:
    """The only task is blockage, and `case.sample_count` of `LARGE_SAMPLE_COUNT` samples are blocked. Those count."""
    empty = prepare_transcript(replace(case, sample_count=20 * LARGE_SAMPLE_COUNT))

    def select_events(batch: SampleBatch, has_event: bool, row_count: int | None = None) -> SampleBatch:
        rows = np.flatnonzero(batch.labels["blockage"].any(axis=1) == has_event)[:row_count]
        return SampleBatch(batch.inputs, {"blockage": batch.labels["blockage"]}).select_rows(rows)

    is_event = empty.stored.labels["blockage"].any(axis=1)
    rows = [*np.flatnonzero(is_event)[: case.sample_count], *np.flatnonzero(~is_event)][:LARGE_SAMPLE_COUNT]
    empty = replace(empty, config=msgspec.structs.replace(empty.config, tasks=("blockage",)))
    return replace(
        record_leaf(case, empty, empty.stored.select_rows(np.array(rows))),
        stored=select_events(empty.stored, True, case.sample_count),
        public=select_events(empty.public, True),
        control=select_events(empty.control, True),
    )


def start_without_peers(mesh: VirtualMesh, empty: Transcript, round_count: float) -> None:
    """Run the leaf alone. Its next start has the hub as a peer."""
    mesh._configs["leaf"] = msgspec.structs.replace(empty.config, peers=())
    mesh.start_node("leaf", empty.stored)
    mesh.run_until(round_count * ROUND_SECONDS)
    mesh._configs["leaf"] = empty.config


def capture_solo_start(case: Case) -> Transcript:
    """The leaf trains without peers, and then gets the hub. The observation is the change of the hub's weights."""
    empty = prepare_transcript(case)
    mesh = create_mesh(case, empty)
    start_without_peers(mesh, empty, SOLO_ROUND_COUNT)
    mesh.start_node("leaf", empty.stored)
    mesh.start_node("hub", empty.public.select_rows(np.arange(case.hub_sample_count)))
    mesh.run_until((SOLO_ROUND_COUNT + JOINT_ROUND_COUNT) * ROUND_SECONDS)
    holder = mesh.nodes["hub"]._engine._holders[case.sensor]
    initial, final = (
        split_matrices(weights, holder._relay.store.codec.layout)[0]
        for weights in (
            create_initial_weights(empty.config.fleet, case.sensor),
            holder._weights.trained.replica.weights,
        )
    )
    change = final - initial * np.vdot(final, initial) / np.vdot(initial, initial)
    return replace(empty, observations=[Observation([final], (None,), [(change,)])])


def capture_images(case: Case) -> Transcript:
    """The readings are stretched to `IMAGE_SHAPE`, for which the default encoder is the CNN."""
    empty, rng = prepare_transcript(case), np.random.default_rng(case.seed)

    def stretch_readings(batch: SampleBatch) -> SampleBatch:
        readings = torch.from_numpy(batch.inputs[case.sensor]).reshape(len(batch), 1, -1, IMAGE_SHAPE[1])
        images = functional.interpolate(readings, IMAGE_SHAPE, mode="bilinear")[:, 0].numpy()
        return SampleBatch(
            {case.sensor: images + case.frame_noise * rng.standard_normal(images.shape, np.float32)}, batch.labels
        )

    empty = convert_transcript(empty, IMAGE_SHAPE, stretch_readings)
    return record_leaf(case, empty, empty.stored)


SITUATIONS: dict[str, Callable[[Case], Transcript]] = {
    "plain": capture_transcript,
    "stream": capture_stream,
    "wipes": capture_wipes,
    "static-scenes": capture_static_scenes,
    "indexed-scenes": capture_indexed_scenes,
    "flagged-scenes": capture_flagged_scenes,
    "probed-scenes": capture_probed_scenes,
    "fading-scenes": capture_fading_scenes,
    "mislabelled-scenes": capture_mislabelled_scenes,
    "arriving-scenes": capture_arriving_scenes,
    "mixed-scenes": capture_mixed_scenes,
    "small-readings": capture_small_readings,
    "small-static-scenes": partial(capture_static_scenes, prepare=prepare_small_readings),
    "rare-events": capture_rare_events,
    "solo-start": capture_solo_start,
    "images": capture_images,
}
