"""Disagreement among the copies of an encoder, from summaries that each shard computes alone.

Let x_c be the (probes, embedding) outputs of copy c, m their mean over the fleet, and u the mean of m over the probes.
The disagreement of a group G is

    sqrt(mean_{c in G} |x_c - m|^2 / |m - u|^2)

A summary holds the mean of some copies and their scatter around it. The mean is split into its *offset*, which is
common to all probes, and its *variation* across them. In a large fleet the variation is stored as a random projection,
which keeps distances between summaries to about 1 / sqrt(2 size). Scatter, offsets and norms are always exact.
"""

import functools
import math
from collections import Counter
from collections.abc import Sequence

import numpy as np
import torch
from msgspec.structs import replace
from numpy.typing import NDArray

from sheafmesh.data.readings import find_usable_rows
from sheafmesh.data.stage import InputStage, get_state_key
from sheafmesh.model.fitting import fit_input_stages
from sheafmesh.storage.types import FloatArray
from sheafmesh.testbed.deployment import Deployment
from sheafmesh.testbed.record.format import ProbeSummary
from sheafmesh.testbed.seeding import derive_rng

PROBED_SITE_COUNT = 16
PROBES_PER_SITE = 4
# (node count above which it applies, size of the projection), largest fleets first.
PROJECTION_SIZES = ((2_000, 64), (200, 512))
# The cap, which is also the value for outputs that overflow, or that differ while their mean is constant.
MAX_DISAGREEMENT = 99.0


def render_probes(deployment: Deployment, sensor: str) -> list[FloatArray]:
    """Return the inputs for every copy of the sensor's encoder: readings of several holders, after their input stages.

    There are several arrays if variable-length readings are padded differently.
    """
    holders = [node.index for node in deployment.city.nodes if sensor in node.sensors]
    probes = []
    for rank, count in Counter(np.linspace(0, len(holders) - 1, PROBED_SITE_COUNT).astype(int).tolist()).items():
        config = replace(deployment.build_node_config(holders[rank]), sensors=(sensor,))
        samples = deployment.samples.render_validation_samples(holders[rank], 0, PROBED_SITE_COUNT * PROBES_PER_SITE)
        stage = InputStage(config, sensor, fit_input_stages(config, samples, {}).get(get_state_key(sensor)))
        readings = samples.inputs[sensor][find_usable_rows(config, samples, sensor)][: count * PROBES_PER_SITE]
        if len(readings):
            with torch.no_grad():
                probes.append(stage(torch.from_numpy(readings)).numpy())
    is_uniform = len({inputs.shape[1:] for inputs in probes}) == 1
    return [np.concatenate(probes)] if is_uniform else probes


def summarize_outputs(
    round_number: int, sensor: str, group: str, copies: Sequence[FloatArray], node_count: int
) -> ProbeSummary:
    """Reduce the outputs of some copies in a fleet of `node_count` nodes. Values are scaled to a mean over probes."""
    outputs = np.array(copies, np.float64)
    mean, probe_count = outputs.mean(axis=0), outputs.shape[1]
    offset = mean.mean(axis=0)
    variation = (mean - offset).ravel() / math.sqrt(probe_count)
    energy, scatter = float(variation @ variation), float(np.square(outputs - mean).sum()) / probe_count
    size = next((size for min_count, size in PROJECTION_SIZES if node_count > min_count), len(variation))
    if size < len(variation):
        variation = _draw_projection(size, len(variation)) @ variation
    vectors = offset.astype("<f2").tobytes(), variation.astype("<f2").tobytes()
    return ProbeSummary(round_number, sensor, group, len(copies), *vectors, energy, scatter)


def compute_disagreement(summaries: Sequence[ProbeSummary]) -> float:
    """Return the worst group's disagreement, from all summaries of one encoder and round."""
    counts = np.array([summary.copy_count for summary in summaries])
    offset_distances = _measure_distances([summary.offset for summary in summaries], counts)
    variation_distances = _measure_distances([summary.variation for summary in summaries], counts)
    # |m - u|^2 is the mean of the variations' squared norms less their variance.
    spread = np.average([summary.variation_energy for summary in summaries] - variation_distances, weights=counts)
    distances = counts * (offset_distances + variation_distances) + [summary.scatter for summary in summaries]
    groups = np.unique([summary.group for summary in summaries], return_inverse=True)[1]
    ratio = (np.bincount(groups, distances) / np.bincount(groups, counts)).max() / max(spread, 1e-30)
    return math.sqrt(ratio) if ratio < MAX_DISAGREEMENT**2 else MAX_DISAGREEMENT


def compute_distance(copy: ProbeSummary, reference: ProbeSummary) -> float:
    """Return the RMS distance between the outputs of two single copies, over the RMS spread of the reference's."""
    outputs = [np.frombuffer(item.offset + item.variation, "<f2").astype(np.float64) for item in (copy, reference)]
    ratio = np.square(outputs[0] - outputs[1]).sum() / max(reference.variation_energy, 1e-30)
    return math.sqrt(ratio) if ratio < MAX_DISAGREEMENT**2 else MAX_DISAGREEMENT


def _measure_distances(encoded: Sequence[bytes], counts: NDArray[np.int64]) -> NDArray[np.float64]:
    """Return each vector's squared distance from their weighted mean."""
    vectors = np.array([np.frombuffer(data, "<f2") for data in encoded], np.float64)
    distances: NDArray[np.float64] = np.square(vectors - np.average(vectors, axis=0, weights=counts)).sum(axis=1)
    return distances


@functools.lru_cache(1)
def _draw_projection(row_count: int, column_count: int) -> NDArray[np.float64]:
    return derive_rng(0, "probe projection").normal(0, 1 / math.sqrt(row_count), (row_count, column_count))
