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

from sheafmesh.model.state import EncoderLayout
from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.gossip import power
from sheafmesh.sync.gossip.link import CompletedExchange, DecodedProjection, SentProjection
from sheafmesh.sync.gossip.messages import FRAGMENT_BYTES, Projection, encode_message

LEARNING_RATE = 1.0
MOMENTUM = 0.5
VELOCITY_RATE = 0.1
MIXING_GAIN = 1.5
LABEL_COUNT_EXPONENT = 0.5


def compute_mixing_weight(own: Projection, peer: Projection) -> float:
    """Return a Metropolis weight, shifted so that the end with fewer labels moves more."""
    own_mass, peer_mass = ((1.0 + end.label_count) ** LABEL_COUNT_EXPONENT for end in (own, peer))
    total_weight = min(1.0, 2 * MIXING_GAIN / (1 + max(own.link_count, peer.link_count)))
    return float(total_weight * peer_mass / (own_mass + peer_mass))


@dataclass(frozen=True)
class Replica:
    """Flat weights and velocity. Projections are of `weights - initial_weights`, which quantises more finely."""

    layout: EncoderLayout
    initial_weights: FloatArray
    weights: FloatArray
    velocity: FloatArray

    def apply_step(self, delta: FloatArray | None, exchanges: Sequence[CompletedExchange]) -> "Replica":
        """Return the replica after one round."""
        movement = np.zeros_like(self.weights) if delta is None else np.float32(LEARNING_RATE) * delta
        for own, peer, rows, differences in exchanges:
            weight = np.float32(compute_mixing_weight(own, peer))
            power.add_expansion(movement, self.layout, own.basis_id, rows, [weight * d for d in differences])
        movement += MOMENTUM * self.velocity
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
