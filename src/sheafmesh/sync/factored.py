"""The replica of a large pretrained encoder, as a linear combination of its snapshot's and its entries' factors.

The outer optimizer is linear, and has the same rates for all matrices. So its recursion runs on one coefficient for
each entry, and a weight vector is computed only for a caller that needs it. All replicas of a chain share the factors.
Vectors and small matrices stay dense. journal/factored-replicas.md has the measurements.
"""

import weakref
import zlib
from dataclasses import dataclass, field, replace
from functools import cache, cached_property

import numpy as np

from sheafmesh.model.state import EncoderLayout, count_parameters, split_matrices
from sheafmesh.model.state_rank import is_factored_matrix
from sheafmesh.storage.types import FloatArray
from sheafmesh.sync.fixed_point import Term, sum_terms
from sheafmesh.sync.lowrank import Basis, FactorCodec, Subspace, join_arrays
from sheafmesh.sync.outer import Replica, apply_step, decode_step, expand_exactly, list_blocks
from sheafmesh.sync.progress import Progress


@cache
def split_layout(layout: EncoderLayout, rank: int) -> tuple[EncoderLayout, EncoderLayout]:
    """Return the shapes of the dense matrices, and those of the factored ones."""
    factored = tuple(shape for shape in layout if is_factored_matrix(shape, rank))
    return tuple(shape for shape in layout if not is_factored_matrix(shape, rank)), factored


def select_dense_values(weights: FloatArray, layout: EncoderLayout, rank: int) -> FloatArray:
    """Return the flat vector of the dense matrices in `weights`."""
    matrices = [item for item in split_matrices(weights, layout) if not is_factored_matrix(item.shape, rank)]
    return join_arrays([np.zeros(0, np.float32), *matrices])


@dataclass(frozen=True, eq=False)
class FactoredReplica:
    """`coefficients` has one element for each of `steps`, and a step has a term for each factored matrix.

    `step_checksum` is the CRC-32 of all terms.
    """

    layout: EncoderLayout
    rank: int
    dense: Replica
    coefficients: Replica = field(default_factory=lambda: Replica.create(np.zeros(0, np.float32)))
    steps: tuple[tuple[Term, ...], ...] = ()
    step_checksum: int = 0

    @staticmethod
    def create(initial_weights: FloatArray, layout: EncoderLayout, rank: int) -> "FactoredReplica":
        """Return the state at genesis. The factored matrices of `initial_weights` are zero."""
        return FactoredReplica(layout, rank, Replica.create(select_dense_values(initial_weights, layout, rank)))

    @property
    def weights(self) -> FloatArray:
        """As in `Replica`. It is the same array for as long as a caller keeps it."""
        return self._get_vector("weights")

    @property
    def served_weights(self) -> FloatArray:
        """Like `weights`."""
        return self._get_vector("served_weights")

    @cached_property
    def digest(self) -> int:
        """The CRC-32 of all that `weights` are computed from."""
        return zlib.crc32(self.coefficients.weights.data, self.dense.digest ^ self.step_checksum)

    def restore_anchor(self) -> "FactoredReplica":
        """As in `Replica`."""
        return replace(self, dense=self.dense.restore_anchor(), coefficients=self.coefficients.restore_anchor())

    def append_step(self, terms: tuple[Term, ...], coefficients: Replica) -> "FactoredReplica":
        """Return the replica with the further step `terms`, and with `coefficients` for all steps."""
        checksum = self.step_checksum
        for array in (array for term in terms for array in term):
            checksum = zlib.crc32(array.tobytes(), checksum)
        return replace(self, coefficients=coefficients, steps=(*self.steps, terms), step_checksum=checksum)

    def apply_entry(
        self, codec: FactorCodec, encoded_factor: bytes, basis: Basis, progress: Progress
    ) -> "FactoredReplica":
        """As `outer.apply_entry`, for a factor that is not empty."""
        if basis.layout != self.layout:
            raise ValueError(f"a log with state_rank={self.rank} has a folded step")
        matrices, terms = [np.zeros(0, np.float32)], []
        parts = decode_step(codec, encoded_factor, basis)
        for shape, part, subspace in zip(self.layout, parts, basis.subspaces, strict=True):
            if is_factored_matrix(shape, self.rank):
                terms.append(_create_step_term(part, subspace))
            else:
                matrices.append(part[0] if subspace is None else expand_exactly(part[0], part[1], subspace))
        dense_blocks, entry = list_blocks(split_layout(self.layout, self.rank)[0]), (encoded_factor, basis, progress)
        dense = apply_step(self.dense, join_arrays(matrices), dense_blocks, *entry)
        unit_step = np.eye(1, len(self.steps) + 1, len(self.steps), np.float32)[0]
        coefficients = apply_step(_append_zero(self.coefficients), unit_step, [(slice(None), False)], *entry)
        return replace(self, dense=dense).append_step(tuple(terms), coefficients)

    def compute_matrix(self, index: int, coefficients: FloatArray, output: FloatArray) -> FloatArray:
        """Write the factored matrix at `index` for `coefficients` to `output`, and return that."""
        return sum_terms([step[index] for step in self.steps], coefficients.tolist(), output)

    @cached_property
    def _vectors(self) -> weakref.WeakValueDictionary[str, FloatArray]:
        return weakref.WeakValueDictionary()

    def _get_vector(self, name: str) -> FloatArray:
        if (vector := self._vectors.get(name)) is not None:
            return vector
        vector = np.empty(count_parameters(self.layout), np.float32)
        dense_matrices = iter(split_matrices(getattr(self.dense, name), split_layout(self.layout, self.rank)[0]))
        factored_index = 0
        for matrix in split_matrices(vector, self.layout):
            if is_factored_matrix(matrix.shape, self.rank):
                self.compute_matrix(factored_index, getattr(self.coefficients, name), matrix)
                factored_index += 1
            else:
                matrix[:] = next(dense_matrices)
        return self._vectors.setdefault(name, vector)


AnyReplica = Replica | FactoredReplica


def have_same_served_weights(first: AnyReplica, second: AnyReplica) -> bool:
    """Return whether both have the same array of `served_weights`, without computing one."""
    if isinstance(first, Replica) and isinstance(second, Replica):
        return first.served_weights is second.served_weights
    return first is second


def _create_step_term(part: tuple[FloatArray, ...], subspace: Subspace | None) -> Term:
    """Return `A^T Q + P^T B`, or a whole matrix."""
    if subspace is None:
        return Term.create(np.eye(len(part[0]), dtype=np.float32), part[0])
    return Term.create(np.concatenate([part[0], subspace.left]), np.concatenate([subspace.right, part[1]]))


def _append_zero(replica: Replica) -> Replica:
    weights, momentum, served = (
        np.pad(item, (0, 1)) for item in (replica.weights, replica.momentum, replica.served_weights)
    )
    return Replica(weights, momentum, served, None if replica.anchor is None else np.pad(replica.anchor, (0, 1)))
