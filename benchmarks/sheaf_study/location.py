"""Estimates where on its sender's beam axis a sector lies. A message does not say so, but its content is a hint.

Beams are evenly spaced in the sine of the angle, so they are wider away from the array's boresight. The estimator is a
kernel regression from the statistics of a projection to the sector's position. It is trained on the true positions of
all other nodes' sectors, which no neighbour has.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from scipy.spatial.distance import cdist

from sheaf_study.fleet import Fleet, SentProjection, StudyNode
from sheafmesh.sheaf.maps import build_cosine_basis

KERNEL_VARIANCE_PER_FEATURE = 4.0
KERNEL_RIDGE = 0.1


def estimate_position_errors(fleet: Fleet, sectors: Sequence[tuple[int, SentProjection]]) -> np.ndarray:
    """Return the estimated minus the true position, in beams, of each (sender's index, projection) in `sectors`."""
    senders = np.array([index for index, _ in sectors])
    descriptions = [_describe_sector(fleet[index], sent) for index, sent in sectors]
    sides, edges, features = map(np.array, zip(*descriptions, strict=True))
    features = (features - features.mean(axis=0)) / (features.std(axis=0) + 1e-9)
    kernel = np.exp(-cdist(features, features, "sqeuclidean") / (KERNEL_VARIANCE_PER_FEATURE * features.shape[1]))
    precision = np.linalg.inv(kernel + (sides[:, None] == sides) + KERNEL_RIDGE * np.eye(len(kernel)))
    coefficients, residuals = precision @ (edges - edges.mean()), np.zeros(len(edges))
    for sender in np.unique(senders):
        is_held_out = senders == sender
        residuals[is_held_out] = np.linalg.solve(precision[is_held_out][:, is_held_out], coefficients[is_held_out])
    return -sides * residuals


def shift_beams(node: StudyNode, values: np.ndarray, shift: float) -> np.ndarray:
    """Return `values` (rows, beams in the node's codebook) moved by `shift` beams along the cyclic angular axis."""
    codebook = np.array(node.site.codebook)
    spectrum = np.fft.rfft(values[:, np.argsort(codebook)])
    phases = np.exp(-2j * np.pi * np.arange(spectrum.shape[1]) * shift / len(codebook))
    return np.fft.irfft(spectrum * phases, len(codebook))[:, codebook]


def displace_maps(node: StudyNode, sent: Sequence[SentProjection], position_error: int) -> list[SentProjection]:
    """Return `sent` with the maps that an observer assumes if its position is off by `position_error` beams."""
    return [replace(item, sending_map=shift_beams(node, item.sending_map, position_error)) for item in sent]


def list_beams_from_edge(node: StudyNode, sent: SentProjection) -> np.ndarray:
    """Return all of the node's beam indices by angle, from the sector's inner edge in the sector's direction."""
    side, edge = _locate_sector(node, sent)
    beam_count = len(node.site.codebook)
    return np.argsort(node.site.codebook)[(edge + side * np.arange(beam_count)) % beam_count]


def _locate_sector(node: StudyNode, sent: SentProjection) -> tuple[int, int]:
    """Return the sector's true side and the angular position of its inner edge."""
    beams = (build_cosine_basis(len(sent.values)).T @ sent.sending_map).argmax(axis=1)
    positions, beam_count = np.array(node.site.codebook)[beams], len(node.site.codebook)
    return 1 if np.median(np.diff(positions) % beam_count) < beam_count / 2 else -1, int(positions[0])


def _describe_sector(node: StudyNode, sent: SentProjection) -> tuple[int, float, np.ndarray]:
    """Return the sector's side, its inner edge's distance from the boresight, and the statistics of its predictions."""
    basis, beam_count = build_cosine_basis(len(sent.values)), len(node.site.codebook)
    side, edge = _locate_sector(node, sent)
    outputs = node.stages[sent.stage_index].probe_features["beam"] @ sent.values.T @ basis
    pairs = np.triu_indices(len(basis))
    subspace = np.linalg.svd(outputs, full_matrices=False).Vh[: len(basis) // 2]
    statistics = (
        outputs.mean(axis=0),
        outputs.std(axis=0),
        np.corrcoef(outputs.T)[pairs],
        (subspace.T @ subspace)[pairs],
    )
    return side, side * (edge - (beam_count - 1) / 2), np.concatenate(statistics)
