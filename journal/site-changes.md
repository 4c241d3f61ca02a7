# Declared changes of a site, and local experts

## Problem

A node inferred rotations, obstacles, faulty receivers and changes of unit, and rewrote or dropped labels accordingly. Six of the nine open bugs of rank 1 came from that.

## Decision

No label is rewritten or dropped on an inference. Rotations and units are [declared](../docs/drift.md), and local experts follow the rest.
