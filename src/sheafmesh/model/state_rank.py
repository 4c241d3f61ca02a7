"""Which logs keep their matrices as low-rank factors (`sync/factored.py`). journal/factored-replicas.md has why."""

from sheafmesh.config import FleetDefinition
from sheafmesh.model.state import EncoderLayout, count_parameters, split_matrices
from sheafmesh.storage.types import FloatArray

STATE_RANK = 48
# A dense snapshot then takes 16 rounds of the whole budget, and the factors of 64 entries about one weight vector.
MIN_PARAMETERS_PER_BUDGET_BYTE = 32


def is_factored_matrix(shape: tuple[int, int], rank: int) -> bool:
    """Return whether a log with `rank` keeps a matrix of `shape` as factors."""
    return min(shape) > 2 * rank > 0


def choose_state_rank(fleet: FleetDefinition, sensor: str, layout: EncoderLayout, initial_weights: FloatArray) -> int:
    """Return the rank of a new log's snapshots, or 0 for dense ones.

    Only pretrained matrices have a low rank: the flat vector holds their changes, which start at zero.
    """
    definition = fleet.encoders.get(sensor)
    is_large = count_parameters(layout) >= MIN_PARAMETERS_PER_BUDGET_BYTE * fleet.budget_bytes
    if not (is_large and definition and definition.pretrained_modules):
        return 0
    matrices = [item for item in split_matrices(initial_weights, layout) if is_factored_matrix(item.shape, STATE_RANK)]
    has_most_parameters = 2 * sum(item.size for item in matrices) > len(initial_weights)
    return STATE_RANK if has_most_parameters and not any(item.any() for item in matrices) else 0
