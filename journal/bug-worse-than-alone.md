# A node can score less in the mesh than alone

- State: open: a node with few labels can score less than it would alone, by up to 9.4 points in the ray-traced city and 15 with a very narrow encoder.
- Rank: 2
- Promises: P4, P30
- Scripts: none
- Found by: [the ray-traced city](targets.md) (K22)
- Tests: `tests/simulator/test_few_labels.py::test_small_node_scores_as_well_in_the_mesh_as_alone`

## How it showed

A node with 60 beam labels shares an encoder of two hidden units with one that has 1,000 blockage labels. It scores 22.9,
and 37.6 alone. That is the worst of 8 simulated cases with that encoder, of which 3 lost over 2 points. None of 5 with the
default encoder did. The city was not run again.

## Cause

Not traced in this case. A node of that size holds out about 6 rows, on which [no choice between models](selection.md) can
find such a loss.

## Fix

None was tried beyond the blends that `selection.md` rejects.
