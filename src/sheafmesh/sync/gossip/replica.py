"""A holder's copy of one encoder, and its step of decentralised SGD. Runs on the worker thread.

With the local delta `d` and the links' low-rank differences `D_j`, both computed from the previous weights:

    m = a * d + sum_j w_j D_j
    v = v + VELOCITY_RATE * (m + MOMENTUM * v - v)
    x = (1 - WEIGHT_DECAY) * x + m + MOMENTUM * v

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

LEARNING_RATE = 2.0
# Nodes with fewer labels take shorter steps, since their gradients mostly memorise.
FULL_STEP_LABEL_COUNT = 512
STEP_LABEL_EXPONENT = 0.5
WEIGHT_DECAY = 0.0
MOMENTUM = 0.8
VELOCITY_RATE = 0.1
# Links' bases overlap, so a total near 2 diverges.
MAX_TOTAL_MIXING_WEIGHT = 0.9
MIXING_LABEL_EXPONENT = 1.0


def compute_mixing_weights(own_label_count: int, peer_label_counts: Sequence[int]) -> FloatArray:
    """Return `w_j`: the step to each pair's label-weighted mean, scaled down to `MAX_TOTAL_MIXING_WEIGHT` in all."""
    masses = (1 + np.array([own_label_count, *peer_label_counts], np.float32)) ** MIXING_LABEL_EXPONENT
    weights: FloatArray = masses[1:] / (masses[0] + masses[1:])
    return weights / max(1.0, float(weights.sum()) / MAX_TOTAL_MIXING_WEIGHT)


def scale_update(update: EncoderUpdate) -> FloatArray:
    """Return `a * d`."""
    label_share = min(1.0, update.label_count / FULL_STEP_LABEL_COUNT)
    return np.float32(LEARNING_RATE * label_share**STEP_LABEL_EXPONENT) * update.delta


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
        label_count = update.label_count if update else 0
        weights = compute_mixing_weights(label_count, [exchange.peer.label_count for exchange in exchanges])
        for weight, (own, _, rows, differences) in zip(weights, exchanges, strict=True):
            power.add_expansion(movement, self.layout, own.basis_id, rows, [weight * d for d in differences])
        return movement

    def apply_movement(self, movement: FloatArray) -> "Replica":
        """Return the replica after a round whose `m` is `movement`."""
        movement = movement + np.float32(MOMENTUM) * self.velocity
        velocity = self.velocity + np.float32(VELOCITY_RATE) * (movement - self.velocity)
        weights = np.float32(1 - WEIGHT_DECAY) * self.weights + movement
        return Replica(self.layout, self.initial_weights, weights, velocity)

    def build_projections(
        self, requests: Sequence[tuple[power.LinkBasis, int]], label_count: int
    ) -> list[SentProjection]:
        """Return the projection for each `(basis, rank)` of `requests`."""
        displacement = self.weights - self.initial_weights
        results = []
        for basis, rank in requests:
            rows = power.build_basis_rows(basis, self.layout, rank)
            factors = power.project_weights(displacement, self.layout, basis.id, rows)
            data = power.encode_factors(factors, self.layout, basis.id, rank)
            projection = Projection(basis.id, rank, label_count, data)
            decoded = DecodedProjection(projection, power.decode_factors(data, self.layout, basis.id, rank))
            body = encode_message(projection)
            fragments = [body[start : start + FRAGMENT_BYTES] for start in range(0, len(body), FRAGMENT_BYTES)]
            results.append(SentProjection(decoded, rows, fragments))
        return results
