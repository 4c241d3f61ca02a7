"""The sums from which the fleet's summary gives the mean results of a set of nodes, and their margins of error."""

import math
from collections.abc import Mapping
from typing import Annotated, NamedTuple

import msgspec

Count = Annotated[int, msgspec.Meta(ge=0, lt=2**32)]
_Total = Annotated[int, msgspec.Meta(gt=-(2**62), lt=2**62)]
_Variance = Annotated[int, msgspec.Meta(ge=0, lt=2**62)]

# The value of one unit in a sum, by figure.
_RESOLUTIONS = {"score": 0.1, "power_loss_db": 0.005, "beam_set_size": 0.1, "coverage": 0.1, "measured_beam_count": 0.1}
# The factor that turns the served model's figure minus the baseline's into a gain.
GAIN_SIGNS = {"score": 1, "power_loss_db": -1, "beam_set_size": -1, "coverage": 1}
SECTIONS = ("served", "alone", "gain")
# A figure's index is its key on the wire, so changing this list changes the protocol.
_FIGURES = [(section, name) for section in SECTIONS for name in _RESOLUTIONS]
_MAIN_INDICES = [
    _FIGURES.index((section, name)) for section in ("served", "gain") for name in ("score", "power_loss_db")
]
_FigureIndex = Annotated[int, msgspec.Meta(ge=0, lt=len(_FIGURES))]


class BaselineError(NamedTuple):
    """How far the baseline's figure may be from that of a node that really runs alone, at 95%.

    `node_margin` is the chance of one training run. `fleet_margin` is a bias that all nodes may share.
    """

    node_margin: float
    fleet_margin: float


# journal/operator-results.md has the measurements.
BASELINE_ERRORS = {
    "score": BaselineError(6.0, 5.0),
    "power_loss_db": BaselineError(0.3, 0.2),
    "beam_set_size": BaselineError(2.0, 1.0),
    "coverage": BaselineError(0.0, 0.0),
}


class FigureSum(NamedTuple):
    """The sum of a figure over `node_count` nodes, and that of its squared margins, in the figure's resolution."""

    node_count: Count
    total: _Total
    squared_margin: _Variance


class NodeSet(msgspec.Struct, frozen=True, array_like=True):
    """The nodes of one group or area."""

    node_count: Count = 0
    healthy_count: Count = 0
    figures: dict[_FigureIndex, FigureSum] = {}


def summarize_results(is_healthy: bool, results: Mapping[str, Mapping[str, Mapping[str, float]]]) -> NodeSet:
    """Return the set of one node. `results` has a `mean` and a `margin` by section and figure."""
    figures = {}
    for index, (section, name) in enumerate(_FIGURES):
        if estimate := results[section].get(name):
            mean, margin = (estimate[key] / _RESOLUTIONS[name] for key in ("mean", "margin"))
            figures[index] = FigureSum(1, round(mean), math.ceil(margin) ** 2)
    return NodeSet(1, int(is_healthy), figures)


def merge_node_sets(left: NodeSet, right: NodeSet) -> NodeSet:
    """Return the set of the nodes of both."""
    figures = dict(left.figures)
    for index, item in right.figures.items():
        figures[index] = FigureSum(*map(sum, zip(item, figures.get(index, (0, 0, 0)), strict=True)))
    return NodeSet(left.node_count + right.node_count, left.healthy_count + right.healthy_count, figures)


def keep_main_figures(nodes: NodeSet) -> NodeSet:
    """Return `nodes` with only the score and the power loss, and their gains."""
    figures = {index: item for index, item in nodes.figures.items() if index in _MAIN_INDICES}
    return NodeSet(nodes.node_count, nodes.healthy_count, figures)


def describe_results(nodes: NodeSet) -> dict[str, dict[str, dict[str, float]]]:
    """Return by section and figure the `mean` over the `node_count` nodes that have one, and its 95% `margin`."""
    results: dict[str, dict[str, dict[str, float]]] = {section: {} for section in SECTIONS}
    for index, item in sorted(nodes.figures.items()):
        section, name = _FIGURES[index]
        scale = _RESOLUTIONS[name] / max(item.node_count, 1)
        margin = scale * math.sqrt(item.squared_margin)
        if section != "served" and name in BASELINE_ERRORS:
            margin = math.hypot(margin, BASELINE_ERRORS[name].fleet_margin)
        mean = round(scale * item.total, 3)
        results[section][name] = {"mean": mean, "margin": round(margin, 3), "node_count": item.node_count}
    return results
