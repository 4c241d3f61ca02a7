"""A holder's copy of one encoder, and its step of decentralised SGD. Runs on the worker thread.

With the local delta `d` and the links' low-rank differences `D_j`, both computed from the previous weights:

    m = LEARNING_RATE * d + sum_j w_j D_j
    v = v + VELOCITY_RATE * (m + MOMENTUM * v - v)
    x = x + m + MOMENTUM * v

`v` follows the movement after mixing (quasi-global momentum; Lin et al., 2021). The constants are tuned in
journal/gossip.md.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from sheafmesh.model.state import EncoderLayout, EncoderUpdate
from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.gossip import power
from sheafmesh.sync.gossip.link import CompletedExchange, DecodedProjection, SentProjection
from sheafmesh.sync.gossip.messages import FRAGMENT_BYTES, Projection, encode_message

LEARNING_RATE = 1.0
MOMENTUM = 0.5
VELOCITY_RATE = 0.1
MIXING_GAIN = 1.5
LABEL_COUNT_EXPONENT = 0.5


def compute_mixing_weight(own_label_count: int, peer_label_count: int, link_count: int) -> np.float32:
    """Return a Metropolis weight for the ends' larger `link_count`. The end with fewer labels moves more."""
    own_mass, peer_mass = ((1.0 + count) ** LABEL_COUNT_EXPONENT for count in (own_label_count, peer_label_count))
    return np.float32(min(1.0, 2 * MIXING_GAIN / (1 + link_count)) * peer_mass / (own_mass + peer_mass))


def scale_update(update: EncoderUpdate) -> FloatArray:
    """Return the movement that a local update causes."""
    return np.float32(LEARNING_RATE) * update.delta


@dataclass(frozen=True)
class Replica:
    """Flat weights and velocity. Projections are of `weights - initial_weights`, which quantises more finely."""

    layout: EncoderLayout
    initial_weights: FloatArray
    weights: FloatArray
    velocity: FloatArray

    def compute_movement(self, update: EncoderUpdate | None, exchanges: Sequence[CompletedExchange]) -> FloatArray:
        """Return `m`."""
        movement = np.zeros_like(self.weights) if update is None else scale_update(update)
        for own, peer, rows, differences in exchanges:
            weight = compute_mixing_weight(own.label_count, peer.label_count, max(own.link_count, peer.link_count))
            power.add_expansion(movement, self.layout, own.basis_id, rows, [weight * d for d in differences])
        return movement

    def apply_movement(self, movement: FloatArray) -> "Replica":
        """Return the replica after a round whose `m` is `movement`."""
        movement = movement + np.float32(MOMENTUM) * self.velocity
        velocity = self.velocity + np.float32(VELOCITY_RATE) * (movement - self.velocity)
        return Replica(self.layout, self.initial_weights, self.weights + movement, velocity)

    def build_projections(
        self, requests: Sequence[tuple[power.LinkBasis, int]], link_count: int, label_count: int
    ) -> list[SentProjection]:
        """Return the projection for each `(basis, rank)` of `requests`."""
        displacement = self.weights - self.initial_weights
        results = []
        for basis, rank in requests:
            rows = power.build_basis_rows(basis, self.layout, rank)
            factors = power.project_weights(displacement, self.layout, basis.id, rows)
            data = power.encode_factors(factors, self.layout, basis.id, rank)
            projection = Projection(basis.id, rank, link_count, label_count, data)
            decoded = DecodedProjection(projection, power.decode_factors(data, self.layout, basis.id, rank))
            body = encode_message(projection)
            fragments = [body[start : start + FRAGMENT_BYTES] for start in range(0, len(body), FRAGMENT_BYTES)]
            results.append(SentProjection(decoded, rows, fragments))
        return results
