"""Scores the heads that can be rebuilt from each link, and from all of a node's links, against the real ones.

| observer | has |
| --- | --- |
| history only | The projections and their maps, even the learned position. It takes the head of least norm. |
| outsider | All that `reconstruction` lists, and the networks of `learned_decoder`. It estimates the position. |
| neighbour | The same, and its own uncoupled head, which it also tries at the estimated position. |
| same antenna | The neighbour, told the position. |
| no message | A control: the neighbour's own uncoupled head. |
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from sheaf_study.fleet import Fleet, History, SentProjection, StudyNode, couple_fleet
from sheaf_study.learned_decoder import decode_sectors
from sheaf_study.location import displace_maps, estimate_position_errors, shift_beams
from sheaf_study.reconstruction import (
    Method,
    collect_templates,
    decode_projections,
    invert_maps,
    match_distributions,
    renumber_outputs,
    score_reconstruction,
)

HEAD_SHIFTS = np.arange(-8, 8.1, 0.25)


@dataclass
class _View:
    """What the observers of some of `node`'s links have. `own_heads` are theirs, in the node's codebook."""

    node: StudyNode
    task: str
    sent: Sequence[SentProjection]
    templates: np.ndarray
    own_heads: Sequence[np.ndarray]

    def score_method(self, method: Method, sent: Sequence[SentProjection]) -> float:
        return score_reconstruction(self.node, self.task, sent, self.templates, method)

    def score_best_head(self, heads: Sequence[np.ndarray]) -> float:
        return max((self.node.score_head(self.task, head) for head in heads), default=0.0)


def measure_privacy(fleet: Fleet) -> dict[tuple[str, str, str], list[tuple[float, float]]]:
    """Return (real, rebuilt) points by (task, view, observer), for the links that were up at the end."""
    history: History = {}
    points, rows = couple_fleet(fleet, "procrustes", history=history), defaultdict(list)
    beam_links = [(index, peer) for (index, task), links in history.items() if task == "beam" for peer in links]
    sectors = [(index, history[index, "beam"][peer][-1]) for index, peer in beam_links]
    position_errors = dict(zip(beam_links, estimate_position_errors(fleet, sectors), strict=True))
    decoded_heads = dict(zip(beam_links, decode_sectors(fleet, sectors), strict=True))
    for (index, task), links in history.items():
        node, templates = fleet[index], collect_templates(fleet, task, index)
        views = [("one link", [peer]) for peer in links if peer in node.stages[-1].neighbors]
        for name, peers in [*views, ("all links", list(links))]:
            sent = sorted((item for peer in peers for item in links[peer]), key=lambda item: item.stage_index)
            fits = [(fleet[peer], fleet[peer].stages[-1].fits.get(task)) for peer in peers]
            own_heads = [renumber_outputs(fit.head.T, task, peer, node).T for peer, fit in fits if fit]
            view = _View(node, task, sent, templates, own_heads)
            if task == "beam":
                decoded_head = np.mean([decoded_heads[index, peer] for peer in peers], axis=0)
                position_error = round(np.mean([position_errors[index, peer] for peer in peers]))
                scores = _score_beam_observers(view, decoded_head, position_error)
            else:
                scores = {"outsider": _score_inferred_heads(view, sent)}
            scores["history only"] = view.score_method(invert_maps, sent)
            if own_heads:
                scores["no message"] = view.score_best_head(own_heads)
            for observer, rebuilt in scores.items():
                rows[task, name, observer].append((points[index][task], rebuilt))
    return rows


def _score_inferred_heads(view: _View, sent: Sequence[SentProjection]) -> float:
    return max(view.score_method(method, sent) for method in (decode_projections, match_distributions))


def _score_beam_observers(view: _View, decoded_head: np.ndarray, position_error: int) -> dict[str, float]:
    """Return the points of the best head of each observer that uses the sector's position."""
    outsider, neighbor = {}, {}
    for error in {0, position_error}:
        sent = displace_maps(view.node, view.sent, error)
        shifted_head = shift_beams(view.node, decoded_head.T, error).T
        outsider[error] = max(_score_inferred_heads(view, sent), view.score_best_head([shifted_head]))
        aligned_heads = [_align_head(view.node, head, sent[-1]) for head in view.own_heads]
        neighbor[error] = max(outsider[error], view.score_best_head([*view.own_heads, *aligned_heads]))
    return {"outsider": outsider[position_error], "neighbour": neighbor[position_error], "same antenna": neighbor[0]}


def _align_head(node: StudyNode, head: np.ndarray, sent: SentProjection) -> np.ndarray:
    """Return the shift of a beam `head` whose projection predicts most like the one that was sent."""
    features = node.stages[sent.stage_index].probe_features["beam"]
    candidates = [shift_beams(node, head.T, shift).T for shift in HEAD_SHIFTS]
    return min(candidates, key=lambda item: np.square(features @ (sent.sending_map @ item - sent.values).T).sum())
