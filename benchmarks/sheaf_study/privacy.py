"""Scores the heads that can be rebuilt from each link, and from all of a node's links, against the real ones.

| observer | has |
| --- | --- |
| history only | The projections and their maps, even the learned position. It takes the head of least norm. |
| decoder | All that `reconstruction` lists, and the sector's true position. It infers labels from projections only. |
| neighbour | The same without the position, which it estimates; and its own head. It tries every method. |
| same antenna | The neighbour, told the position. |
| no message | A control: the neighbour's own uncoupled head. |
"""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from sheaf_study.fleet import Fleet, History, SentProjection, StudyNode, couple_fleet
from sheaf_study.location import displace_maps, estimate_position_errors, shift_beams
from sheaf_study.reconstruction import (
    collect_templates,
    decode_projections,
    invert_maps,
    match_distributions,
    renumber_outputs,
    score_reconstruction,
)

HEAD_SHIFTS = np.arange(-8, 8.1, 0.25)


def measure_privacy(fleet: Fleet) -> dict[tuple[str, str, str], list[tuple[float, float]]]:
    """Return (real, rebuilt) points by (task, view, observer), for the links that were up at the end."""
    history: History = {}
    points, rows = couple_fleet(fleet, "procrustes", history=history), defaultdict(list)
    sectors = {
        (index, peer): sent[-1]
        for (index, task), links in history.items()
        if task == "beam"
        for peer, sent in links.items()
    }
    errors = estimate_position_errors(fleet, [(index, sent) for (index, _), sent in sectors.items()])
    position_errors = dict(zip(sectors, errors, strict=True))
    for (index, task), links in history.items():
        templates = collect_templates(fleet, task, index)
        views = [("one link", [peer]) for peer in links if peer in fleet[index].stages[-1].neighbors]
        for view, peers in [*views, ("all links", list(links))]:
            sent = sorted((item for peer in peers for item in links[peer]), key=lambda item: item.stage_index)
            fits = [(fleet[peer], fleet[peer].stages[-1].fits.get(task)) for peer in peers]
            own_heads = [renumber_outputs(fit.head.T, task, peer, fleet[index]).T for peer, fit in fits if fit]
            error = np.mean([position_errors[index, peer] for peer in peers]) if task == "beam" else 0.0
            for observer, rebuilt in _score_observers(fleet[index], task, sent, templates, own_heads, error).items():
                rows[task, view, observer].append((points[index][task], rebuilt))
    return rows


def _score_observers(
    node: StudyNode,
    task: str,
    sent: Sequence[SentProjection],
    templates: np.ndarray,
    own_heads: Sequence[np.ndarray],
    position_error: float,
) -> dict[str, float]:
    """Return the points of each observer's best head. `own_heads` are in the node's codebook."""

    def score_other_methods(assumed: Sequence[SentProjection]) -> float:
        aligned_heads = [_align_head(node, head, assumed[-1]) for head in own_heads if task == "beam"]
        scores = [node.score_head(task, head) for head in (*own_heads, *aligned_heads)]
        return max([score_reconstruction(node, task, assumed, templates, match_distributions), *scores])

    scores = {
        "history only": score_reconstruction(node, task, sent, templates, invert_maps),
        "decoder": score_reconstruction(node, task, sent, templates, decode_projections),
    }
    scores["neighbour"] = max(scores["decoder"], score_other_methods(sent))
    if task == "beam":
        scores["same antenna"] = scores["neighbour"]
    if round(position_error):
        assumed = displace_maps(node, sent, position_error)
        decoded = score_reconstruction(node, task, assumed, templates, decode_projections)
        scores["neighbour"] = max(decoded, score_other_methods(assumed))
    if own_heads:
        scores["no message"] = max(node.score_head(task, head) for head in own_heads)
    return scores


def _align_head(node: StudyNode, head: np.ndarray, sent: SentProjection) -> np.ndarray:
    """Return the shift of a beam `head` whose projection predicts most like the one that was sent."""
    features = node.stages[sent.stage_index].probe_features["beam"]
    candidates = [shift_beams(node, head.T, shift).T for shift in HEAD_SHIFTS]
    return min(candidates, key=lambda item: np.square(features @ (sent.sending_map @ item - sent.values).T).sum())
