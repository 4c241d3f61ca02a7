# Readings in an earlier unit can stay in a head

- State: fixed
- Rank: 2
- Promises: I43
- Scripts: none
- Found by: an independent model that read the code
- Tests: none, since no reading becomes missing now that [units are declared](../site-changes.md)

## How it showed

Only in the test: a cache with 40 embeddings kept all of them after 30 of their readings had become missing.

## Cause

The cache was cleared only by a change of the input stage. A change of unit need not change that, for example if both units need no normalisation.

## Fix

The cache clears the embedding of each row whose reading is missing.

## Cost

None: it is one mask for each fit.
