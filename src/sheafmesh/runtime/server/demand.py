"""Finds the signatures that are frequent enough for a program of their own."""

from collections import Counter
from collections.abc import Callable, Iterable

from sheafmesh.executor.program import Signature

# Recording a program takes about as long as this many passes without one.
PASSES_BEFORE_RECORDING = 10
# Below this rate, the general program takes less CPU time than compiling a faster one in each round.
MIN_ROWS_PER_SECOND = 64
MAX_SIGNATURE_COUNT = 16
MAX_COUNTED_SIGNATURES = 256
# A signature without a pass in a whole interval loses its program, which costs a check in every round.
EXPIRY_INTERVAL_SECONDS = 300.0


class DemandTracker:
    """Calls `on_change` with each new set of frequent signatures. `signatures` are those of an earlier server."""

    def __init__(self, on_change: Callable[[frozenset[Signature]], None], signatures: Iterable[Signature] = ()) -> None:
        self._on_change = on_change
        self._signatures = frozenset(signatures)
        self._pass_counts: Counter[Signature] = Counter()
        self._second, self._row_counts = 0, Counter[Signature]()

    def count_rows(self, signature: Signature, row_count: int, now: float) -> None:
        """Count one forward pass that the general program could run."""
        if int(now) != self._second:
            self._second, self._row_counts = int(now), Counter()
        self._row_counts[signature] += row_count
        if self._row_counts[signature] >= MIN_ROWS_PER_SECOND:
            self.count_pass(signature)

    def count_pass(self, signature: Signature) -> None:
        """Count one forward pass that needs a program of its own."""
        if signature in self._signatures:
            self._pass_counts[signature] = PASSES_BEFORE_RECORDING
        elif signature in self._pass_counts or len(self._pass_counts) < MAX_COUNTED_SIGNATURES:
            self._pass_counts[signature] += 1
            if self._pass_counts[signature] >= PASSES_BEFORE_RECORDING and len(self._signatures) < MAX_SIGNATURE_COUNT:
                self._signatures |= {signature}
                self._on_change(self._signatures)

    def expire_signatures(self) -> None:
        """Call it every `EXPIRY_INTERVAL_SECONDS`."""
        if unused := self._signatures.difference(self._pass_counts):
            self._signatures -= unused
            self._on_change(self._signatures)
        self._pass_counts.clear()
