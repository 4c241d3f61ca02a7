"""The pull of a served head toward the encoder section (`model/harmonics.py`), together with the neighbours' section.

It needs no link and no contributor nearby, and it follows the encoders without delay. Its result is only served:
contributions come from the pull toward the neighbours' section alone, so it adds nothing to a message.
"""

from functools import partial

import numpy as np

from sheafmesh.model import harmonics
from sheafmesh.model.heads import HeadFit
from sheafmesh.sheaf.parameters import PARAMETERS
from sheafmesh.sheaf.pull import Prior, pull_head
from sheafmesh.sheaf.spaces import fit_harmonic_means
from sheafmesh.tasks.stalk import Matrix


def pull_toward_encoder_section(fit: HeadFit, basis: Matrix, section: Matrix | None, head: Matrix) -> Matrix:
    """Return the head to serve. That is `head` if the encoders have not learned their section."""
    features, targets = fit.features.astype(np.float64), fit.targets.astype(np.float64)
    moments = (features.T @ features)[None], (targets.T @ features)[None]
    variance = np.square(targets - targets.mean(axis=0)).sum() + 1e-30

    def measure_explained_fraction(candidate: Matrix) -> float:
        return float(1 - np.square(targets - features @ candidate.T).sum() / variance)

    sections = [harmonics.create_encoder_section(basis.shape[1], features.shape[1] - 1)]
    (mean,) = _fit_means(sections, basis, *moments)
    explained_fraction = measure_explained_fraction(mean)
    ratio = explained_fraction / max(measure_explained_fraction(fit.head.astype(np.float64)), 1e-30)
    if not (weight := float(np.interp(ratio, PARAMETERS.encoder_section_ratio_range, (0, 1)))) > 0:
        return head
    # A mean that leaves little to explain gets a larger penalty. The rows of one drive are too easy to explain.
    tightness = np.square(PARAMETERS.loose_prior_fraction / max(1 - explained_fraction, 1e-3))
    penalty = fit.ridge * np.clip(tightness, 1, PARAMETERS.max_penalty_factor) ** fit.estimate_independence()
    sections += [] if section is None else [section]
    pulled = pull_head(fit, Prior(penalty * np.eye(features.shape[1]), partial(_fit_means, sections, basis)), 0)
    return head + weight * (pulled.head - head)


def _fit_means(sections: list[Matrix], basis: Matrix, grams: Matrix, products: Matrix) -> Matrix:
    """The bias also has the targets' mean over all outputs, which a large penalty would otherwise remove."""
    means = fit_harmonic_means(basis, partial(_combine_sections, sections, basis), grams, products)
    means[:, :, -1] += products[:, :, -1].mean(axis=1, keepdims=True) / grams[:, -1:, -1]
    return means


def _combine_sections(sections: list[Matrix], basis: Matrix, grams: Matrix, products: Matrix) -> Matrix:
    """Return, for each pair of centred moments, the best combination of the sections' heads, after its warp."""
    heads = np.stack([harmonics.restrict_section(section, basis, products) for section in sections], axis=1)
    combined = harmonics.add_fitted_changes(np.zeros_like(products), heads, grams, products)
    return np.asarray(harmonics.warp_head(combined, basis, grams, products), np.float64)
