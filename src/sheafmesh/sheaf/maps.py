"""Restriction maps: matrices (rows, outputs) with orthonormal rows that project a head into a link's space."""

import hashlib

import numpy as np
from numpy.typing import NDArray

Matrix = NDArray[np.float64]

PROCRUSTES_RATE = 0.1


def create_link_generator(link_secret: bytes, task: str) -> np.random.Generator:
    """Return the random generator that both ends of a link share for one task."""
    return np.random.default_rng(list(hashlib.sha256(link_secret + task.encode()).digest()))


def compute_polar_factor(matrix: Matrix) -> Matrix:
    """Return the nearest matrix with orthonormal rows. It has full row rank whatever the rank of `matrix`."""
    left, _, right = np.linalg.svd(matrix, full_matrices=False)
    return np.asarray(left @ right)


def derive_initial_map(link_secret: bytes, task: str, row_count: int, output_count: int) -> Matrix:
    """Return the random map from which both ends of a link start."""
    return compute_polar_factor(create_link_generator(link_secret, task).standard_normal((row_count, output_count)))


def update_map(current_map: Matrix, head: Matrix, target: Matrix) -> Matrix:
    """Take one damped Procrustes step toward the map P that minimises |P head - target|."""
    covariance = target @ head.T
    covariance *= np.sqrt(len(current_map)) / max(float(np.linalg.norm(covariance)), 1e-12)
    return compute_polar_factor((1 - PROCRUSTES_RATE) * current_map + PROCRUSTES_RATE * covariance)
