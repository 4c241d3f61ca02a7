# A small node keeps an early model after a neighbour's labels were replaced

- State: open
- Rank: 3
- Found by: the suite without AVX-512, at 2078cd69
- Tests: expected to fail under that rounding: `tests/sync/log/test_masked_labels.py::test_neighbour_gains_from_labels_that_replace_lost_ones`

## How it showed

A node has 60 labels. Its neighbour is wiped, and replaces 1,200 labels that are useless to the node by 1,200 useful ones.
The node's current model rises from about 25 to 58.5 points. Its answers rise to 53, and then fall to 45.1, since its snapshot of round 12, which scores 22.6, gains a weight of 0.64.
With the default kernels that weight is 0.30, and the answers score 55.1.

## Cause

The weights rest on six held-out rows, which favour the snapshot by chance. The neighbour serves `local`, so it reports no comparison.
A snapshot's prior fades with the log's evidence and stored labels, and an equal number of other labels changes neither.

The run is the same without [the fixes for wiped nodes](wipe-lowers-first-scores.md).

## What a fix needs

A faded prior would not suffice, since the rows themselves prefer the snapshot. It could leave when the log's schedule restarts, but then it would not guard against new labels that make the encoder worse for the node. Neither was tried.
