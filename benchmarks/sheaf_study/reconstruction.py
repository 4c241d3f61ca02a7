"""Rebuilds a head from the projections that its links carried, to measure what they reveal.

The reconstruction gets more than a neighbour has: the sender's learned maps, its codebook, every encoder checkpoint
with its fusion parameters, and unlabelled scenes from its site. It also gets label vectors from other sites, as
templates. It gets no label of the sender's site. Several methods are tried, and the best test score counts.
"""

from collections.abc import Iterator, Sequence

import numpy as np
from scipy.special import softmax

from sheaf_study.fleet import Fleet, SentProjection, StudyNode
from sheafmesh.model.heads import RIDGE
from sheafmesh.model.metrics import SCORED_HORIZON_INDEX, compute_points

TEMPLATES_PER_NODE = 8
BANDWIDTHS = (0.01, 0.03, 0.1)
SELF_TRAINING_STEP_COUNT = 4
SELF_TRAINING_BANDWIDTH = 0.2
BLOCKED_SHARE_FACTOR = 1.15  # F1 peaks when the blocked class is predicted somewhat more often than it occurs.


def collect_templates(fleet: Fleet, task: str, sender_index: int) -> np.ndarray:
    """Return other nodes' label vectors, with beams renumbered to the sender's codebook."""
    templates = []
    for index, node in fleet.items():
        if index != sender_index and task in node.test_labels:
            labels = node.test_labels[task][:TEMPLATES_PER_NODE]
            if task == "beam":
                labels = labels[:, np.argsort(node.site.codebook)][:, list(fleet[sender_index].site.codebook)]
            templates.append(labels)
    return np.concatenate(templates)


def score_reconstruction(node: StudyNode, task: str, sent: Sequence[SentProjection], templates: np.ndarray) -> float:
    """Return the test points of the best head rebuilt from all of `sent`, or from its last stage alone."""
    latest = [item for item in sent if item.stage_index == sent[-1].stage_index]
    heads = [head for subset in (sent, latest) for head in _rebuild_heads(node, task, subset, templates)]
    if task == "beam":
        return max(node.score_head(task, head) for head in heads)
    blocked_share = BLOCKED_SHARE_FACTOR * templates[:, SCORED_HORIZON_INDEX].mean()
    outputs = [node.test_features[task] @ head.T for head in heads]
    predictions = [values > np.quantile(values[:, SCORED_HORIZON_INDEX], 1 - blocked_share) for values in outputs]
    return max(compute_points(task, values, node.test_labels[task]) for values in predictions)


def _rebuild_heads(
    node: StudyNode, task: str, sent: Sequence[SentProjection], templates: np.ndarray
) -> Iterator[np.ndarray]:
    """Yield heads fitted to the probe scenes' labels, as each method infers them from the projected predictions."""
    maps = np.concatenate([item.sending_map for item in sent]).astype(np.float32)
    observed = np.hstack([node.stages[item.stage_index].probe_features[task] @ item.values.T for item in sent])
    features = node.stages[-1].probe_features[task]
    regression = features @ np.linalg.inv(features.T @ features + RIDGE * np.eye(features.shape[1]))
    projected = templates @ maps.T

    # Linear: a Gaussian prior with the templates' covariance, which holds their smoothness.
    mean, covariance = templates.mean(axis=0), np.cov(templates.T)
    gain = np.linalg.solve(maps @ covariance @ maps.T + 1e-3 * np.eye(len(maps)), maps @ covariance)
    yield (mean + (observed - maps @ mean) @ gain).T @ regression

    # Nonlinear: the posterior mean over the templates whose projections match a scene's.
    log_likelihoods = _compute_similarities(observed.astype(np.float32), projected)
    for bandwidth in BANDWIDTHS:
        head = (softmax(log_likelihoods / bandwidth, axis=1) @ templates).T @ regression
        yield head

    # Self-training: scenes with similar features have similar labels, which resolves ambiguous projections.
    for _ in range(SELF_TRAINING_STEP_COUNT):
        log_priors = _compute_similarities((features @ head.T).astype(np.float32), templates) / SELF_TRAINING_BANDWIDTH
        head = (softmax(log_likelihoods / BANDWIDTHS[-1] + log_priors, axis=1) @ templates).T @ regression
    yield head


def _compute_similarities(values: np.ndarray, templates: np.ndarray) -> np.ndarray:
    """Return minus the squared distances (values, templates) over the templates' variance, up to a constant per row."""
    return (2 * values @ templates.T - np.square(templates).sum(axis=1)) / templates.var(axis=0).sum()
