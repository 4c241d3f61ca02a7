"""The smallest byte budget with which a node can work."""

from collections.abc import Sequence
from math import ceil, floor

from sheafmesh.config import MAX_PEER_COUNT, NodeConfig, Peer
from sheafmesh.mesh.links import index_peers_by_tag
from sheafmesh.node.definition import get_layouts
from sheafmesh.node.engines import ENGINES
from sheafmesh.node.learner import SHEAF_BUDGET_SHARE
from sheafmesh.sync.log.parameters import CATCH_UP, SUMS

_HELLO_BYTES = 200
# The rest is headroom for control traffic and for the budget window's slack.
_USABLE_BUDGET_SHARE = 0.9
# In a heal, each peer also has requests and their answers, and the backlog needs the rest of the budget.
_HEALING_PEER_BYTES = 400
_HEALING_BUDGET_SHARE = 0.64


def compute_max_link_count(config: NodeConfig) -> int:
    """Return how many links the budget and the uplink can carry, at most `MAX_PEER_COUNT`."""
    round_bytes = min(config.fleet.budget_bytes, config.uplink_kbps * 1000 / 8 * config.fleet.round_seconds)
    hello_bytes = round_bytes * (_USABLE_BUDGET_SHARE - SHEAF_BUDGET_SHARE) - _compute_engine_bytes(config)
    return min(MAX_PEER_COUNT, floor(hello_bytes / _HELLO_BYTES))


def _compute_engine_bytes(config: NodeConfig) -> int:
    return ENGINES[config.settings.encoder.sync].get_minimum_budget_bytes(get_layouts(config.fleet))


def verify_peers(config: NodeConfig, peers: Sequence[Peer]) -> None:
    """Raise `ValueError` if a node with `config` could not start with `peers`."""
    verify_budget(config, len(peers))
    index_peers_by_tag(config.id, peers, config.candidates)


def verify_budget(config: NodeConfig, peer_count: int) -> None:
    """Raise `ValueError` if the budget or the uplink cannot carry hellos, the sheaf and a relay of every encoder."""
    peer_count += _count_candidate_links(config)
    minimum_bytes = ceil(
        (_compute_engine_bytes(config) + peer_count * _HELLO_BYTES) / (_USABLE_BUDGET_SHARE - SHEAF_BUDGET_SHARE)
    )
    _verify_minimum(config, peer_count, minimum_bytes)


def verify_healing_budget(config: NodeConfig) -> None:
    """Raise `ValueError` if the node could not bring all its peers up to date within the reconvergence bound.

    A node starts without this check, so that an upgrade stops no fleet.
    """
    if config.settings.encoder.sync == "log":
        peer_count = len(config.peers) + _count_candidate_links(config)
        _verify_minimum(config, peer_count, compute_healing_budget_bytes(config, peer_count))


def compute_healing_budget_bytes(config: NodeConfig, peer_count: int) -> int:
    """Return the least budget of a congested relay, which sends each peer the smallest entry of every log."""
    engine_bytes = _compute_engine_bytes(config)
    entry_interval = min(CATCH_UP.congested_interval, config.fleet.max_stale_rounds)
    peer_bytes = _HEALING_PEER_BYTES + engine_bytes / SUMS.messages_per_modality / entry_interval
    return ceil((engine_bytes + peer_count * peer_bytes) / _HEALING_BUDGET_SHARE)


def _count_candidate_links(config: NodeConfig) -> int:
    return min(config.max_candidate_links, len(config.candidates))


def _verify_minimum(config: NodeConfig, peer_count: int, minimum_bytes: int) -> None:
    fleet = config.fleet
    if fleet.budget_bytes < minimum_bytes:
        raise ValueError(
            f"budget_bytes is {fleet.budget_bytes}, but node {config.id!r} with {peer_count} peers needs at least "
            f"{minimum_bytes} for this model and for relaying"
        )
    minimum_kbps = 8 * minimum_bytes / fleet.round_seconds / 1000
    if config.uplink_kbps < minimum_kbps:
        raise ValueError(
            f"uplink_kbps is {config.uplink_kbps:g}, but node {config.id!r} needs at least {minimum_kbps:.1f} "
            f"to send {minimum_bytes} bytes per round"
        )
