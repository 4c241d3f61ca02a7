"""Rebuilds a head from the projections that its links carried, to measure what they reveal.

The reconstruction gets more than a neighbour has: the maps that it is given, the sender's codebook, every encoder
checkpoint with the sender's fusion parameters, and unlabelled scenes from its site. It also gets label vectors from
other sites, as templates. It gets no label of the sender's site. Of several heads, the best test score counts.

`decode_projections` infers each scene's label from its projection. `match_distributions` also infers the scenes about
which the projections say nothing, from the assumption that the site's labels are distributed like the templates.
"""

from collections.abc import Callable, Iterator, Sequence

import numpy as np
from scipy.special import softmax

from sheaf_study.fleet import Fleet, SentProjection, StudyNode
from sheafmesh.model.heads import RIDGE
from sheafmesh.model.metrics import SCORED_HORIZON_INDEX, compute_points

TEMPLATES_PER_NODE = 8
BANDWIDTHS = (0.01, 0.03, 0.1)
SELF_TRAINING_STEP_COUNT = 4
SELF_TRAINING_BANDWIDTH = 0.2
MATCHING_STEP_COUNT = 30
MATCHING_SCORE_INTERVAL = 10
MATCHING_BANDWIDTH = 0.05
SINKHORN_STEP_COUNT = 5
SINKHORN_EXPONENT = 0.7  # Below 1, the labels' distribution may differ somewhat from the templates'.
BLOCKED_SHARE_FACTOR = 1.15  # F1 peaks when the blocked class is predicted somewhat more often than it occurs.


def renumber_outputs(values: np.ndarray, task: str, source: StudyNode, destination: StudyNode) -> np.ndarray:
    """Return `values` (rows, outputs) with beams renumbered from one node's codebook to the other's."""
    return values[:, np.argsort(source.site.codebook)[list(destination.site.codebook)]] if task == "beam" else values


def collect_templates(fleet: Fleet, task: str, sender_index: int) -> np.ndarray:
    """Return other nodes' label vectors, in the sender's codebook."""
    return np.concatenate(
        [
            renumber_outputs(node.test_labels[task][:TEMPLATES_PER_NODE], task, node, fleet[sender_index])
            for index, node in fleet.items()
            if index != sender_index and task in node.test_labels
        ]
    )


class Observation:
    """The probe scenes' projected predictions `values` (scenes, rows), under the stacked `maps` (rows, outputs)."""

    def __init__(self, node: StudyNode, task: str, sent: Sequence[SentProjection], templates: np.ndarray) -> None:
        self.templates = templates
        self.maps = np.concatenate([item.sending_map for item in sent]).astype(np.float32)
        self.values = np.hstack([node.stages[item.stage_index].probe_features[task] @ item.values.T for item in sent])
        self.least_norm_head = np.linalg.pinv(self.maps, rtol=1e-3) @ np.concatenate([item.values for item in sent])
        self.log_likelihoods = _compute_similarities(self.values.astype(np.float32), templates @ self.maps.T)
        self._features = node.stages[-1].probe_features[task]
        gram = self._features.T @ self._features + RIDGE * np.eye(self._features.shape[1])
        self._regression = self._features @ np.linalg.inv(gram)

    def fit_head(self, labels: np.ndarray) -> np.ndarray:
        """Return the ridge head for inferred `labels` of the probe scenes."""
        return labels.T @ self._regression

    def compute_log_priors(self, head: np.ndarray) -> np.ndarray:
        """Return how well each template agrees with `head`: scenes with similar features have similar labels."""
        outputs = (self._features @ head.T).astype(np.float32)
        return _compute_similarities(outputs, self.templates) / SELF_TRAINING_BANDWIDTH


Method = Callable[[Observation], Iterator[np.ndarray]]


def score_reconstruction(
    node: StudyNode, task: str, sent: Sequence[SentProjection], templates: np.ndarray, method: Method
) -> float:
    """Return the test points of the best head rebuilt from all of `sent`, or from its last stage alone."""
    latest = [item for item in sent if item.stage_index == sent[-1].stage_index]
    heads = [head for subset in (sent, latest) for head in method(Observation(node, task, subset, templates))]
    if task == "beam":
        return max(node.score_head(task, head) for head in heads)
    blocked_share = BLOCKED_SHARE_FACTOR * templates[:, SCORED_HORIZON_INDEX].mean()
    outputs = [node.test_features[task] @ head.T for head in heads]
    predictions = [values > np.quantile(values[:, SCORED_HORIZON_INDEX], 1 - blocked_share) for values in outputs]
    return max(compute_points(task, values, node.test_labels[task]) for values in predictions)


def invert_maps(observation: Observation) -> Iterator[np.ndarray]:
    """Yield the head of least norm that has the observed projections. It needs no scenes and no templates."""
    yield observation.least_norm_head


def decode_projections(observation: Observation) -> Iterator[np.ndarray]:
    """Yield heads fitted to the probe scenes' labels, as each decoder infers them from the projected predictions."""
    maps, templates = observation.maps, observation.templates
    yield from invert_maps(observation)

    # Linear: a Gaussian prior with the templates' covariance, which holds their smoothness.
    mean, covariance = templates.mean(axis=0), np.cov(templates.T)
    gain = np.linalg.solve(maps @ covariance @ maps.T + 1e-3 * np.eye(len(maps)), maps @ covariance)
    yield observation.fit_head(mean + (observation.values - maps @ mean) @ gain)

    # Nonlinear: the posterior mean over the templates whose projections match a scene's.
    for bandwidth in BANDWIDTHS:
        head = observation.fit_head(softmax(observation.log_likelihoods / bandwidth, axis=1) @ templates)
        yield head

    # Self-training, which resolves ambiguous projections.
    for _ in range(SELF_TRAINING_STEP_COUNT):
        logits = observation.log_likelihoods / BANDWIDTHS[-1] + observation.compute_log_priors(head)
        head = observation.fit_head(softmax(logits, axis=1) @ templates)
    yield head


def match_distributions(observation: Observation) -> Iterator[np.ndarray]:
    """Yield heads from self-training in which Sinkhorn scaling makes every template about equally likely."""
    scene_count, template_count = observation.log_likelihoods.shape
    scales, log_priors = np.ones(template_count, np.float32), 0.0
    for step in range(1, MATCHING_STEP_COUNT + 1):
        kernel = softmax(observation.log_likelihoods / MATCHING_BANDWIDTH + log_priors, axis=1) + 1e-12
        for _ in range(SINKHORN_STEP_COUNT):
            scales = (scene_count / template_count / ((1 / (kernel @ scales)) @ kernel)) ** SINKHORN_EXPONENT
        head = observation.fit_head((kernel * scales) @ observation.templates / (kernel @ scales)[:, None])
        log_priors = observation.compute_log_priors(head)
        if step % MATCHING_SCORE_INTERVAL == 0:
            yield head


def _compute_similarities(values: np.ndarray, templates: np.ndarray) -> np.ndarray:
    """Return minus the squared distances (values, templates) over the templates' variance, up to a constant per row."""
    return (2 * values @ templates.T - np.square(templates).sum(axis=1)) / templates.var(axis=0).sum()
