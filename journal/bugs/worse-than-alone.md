# A node can score less in the mesh than alone

- State: open: A node with few labels can score less than it would alone: by up to 3 points in 30 simulated cases with the default encoder, and 22 with four hidden units. In 0.4.0, the ray-traced city's worst tenth lost 5 points, and one node with 12 labels 23 F1 points.
- Rank: 2
- Promises: P4, P30
- Scripts: none
- Found by: [the ray-traced city](../targets-0.5.0.md) (K22)
- Tests: `tests/simulator/test_few_labels.py::test_small_node_scores_as_well_in_the_mesh_as_alone`

## How it showed

A node with 60 beam labels shares an encoder of two hidden units with one that has 1,000 blockage labels. It scores 22.9,
and 37.6 alone. That is the worst of 8 simulated cases with that encoder, of which 3 lost over 2 points. None of 5 with the
default encoder did.

The holdout city was simulated again at 22344a2, with `benchmarks.targets` on seed 203 for 30 rounds. Seeds 201 and 202 were not.

| | mesh, `local`, `central` | worst tenth below `local` | that of `central` | rounds to target |
| --- | --- | --- | --- | --- |
| 0.3.0 | 72.3, 64.5, 73.3 | 6.2 | 4.4 | never |
| with the earlier models | 72.4, 64.4, 72.9 | 5.3 | 3.5 | 13 |

The target follows `central`, so it was lower in the second run.

With [the earlier models](../ensemble.md) it scores 23.2. Of 8 such cases with two or four hidden units, 5 lose 6 to 16 points. In a replay of
120 fault-free fleets with the default encoder, 8 of 471 small nodes are over 2 points below a model trained alone, by at most 13.6.
Without the earlier models, 9 are, by at most 10.3.

## Cause

The shared encoder spends its units on the large node's task, and explains 1% of the small node's labels. A node of that size holds out
about 6 rows, on which [no choice between models](../selection.md) can find such a loss.

## Attempts that failed

All were replays of such fleets.

- **Serving `local` where the shared head's leave-one-out error is high.** The narrow cases that lose have errors of 0.76 to 0.99. With the
  default encoder, tasks with errors of 0.7 to 1.1 score 8 to 10 points less on `local`, so no threshold separates them.
- **A lasting blend with `local`.** A weight of 0.3 cost 0.6 points on average, and left the worst node 15 points behind. A weight that rises with
  that error cut the worst loss from 10.3 to 6.7, but beside the earlier models it left 8 of 9 losses and added a regression.
- **Three-fold cross-validation of `local` against `shared`,** so that every row is scored. The sign of the difference in squared error
  chose `local` in all 4 narrow cases, of which 2 had lost. With the default encoder, 3 of 49 nodes were 8 to 23 points below `local`, and it chose
  `shared` on all three, by 10 to 70%. The shared encoder has already trained on every fold, and a node cannot undo that. It would also cost each small node 78
  further rounds of training.
- **`local` as an even member.** It gained those three nodes 7 to 21 points, and lost the 49 nodes 3.9 on average.

## The limit

[The guarantees](../../docs/guarantees.md#what-a-few-labels-cannot-show) have the argument. It shows that some loss is unavoidable, and not that the measured one is the least.

## Reopened

[An independent model](../test-review.md#bugs-that-were-closed-as-limits) did not accept this as a limit. The argument counts only the held-out tenth of the rows, which is this design's choice.
A node that scored each label before training on it would miss a difference of 10 points on 60 labels with a probability of 0.2%, not 53%. And one that served `local`
until it had evidence would never score less than alone, at a cost on average.

The test's node scores 25.9 at a5e00e82 and 36.6 in the release candidate, against 37.7 alone. Its expected failure has passed since b5650b2b, which only reordered the kernels' arithmetic.
So that one case depends on rounding, and does not show a fix. The other figures were not measured again.

## Choosing on more rows

A small node and one with 1,000 labels of another task were simulated for 40 rounds at 2bb62d82, in the mesh and alone, on seeds 11 to 20.
Each choice takes the model with the lower squared error on fresh rows, and is averaged over 500 draws of those. Cells are the mean score, and the largest loss against training alone.

| rule | 4 hidden units, 60 beam labels | default encoder, 60 | 18 | 30 blockage labels |
| --- | --- | --- | --- | --- |
| alone | 49.8 | 35.6 | 26.7 | 51.2 |
| **`shared`, as today** | 43.6; 21.6 | 39.1; 0.5 | 27.5; 3.2 | 53.0; 2.2 |
| A tenth of the rows chooses | 48.1; 3.6 | 38.2; 0.3 | 27.3; 1.7 | 52.4; 1.4 |
| A third chooses, before both models train on it | 47.4; 7.1 | 38.0; 0.3 | 27.3; 2.5 | 52.4; 1.5 |
| As many rows as the node has choose, which bounds scoring each label on arrival | 49.1; 2.2 | 39.0; 0.5 | 27.6; 2.4 | 52.7; 2.0 |
| The mean of both models | 53.7; 1.3 | 38.9; none | 29.1; none | 53.6; 2.0 |

Today, 8 of the 10 narrow cases lose over 2 points, and 4 of the 30 others. With a third of the rows, the narrow ones mostly still do, and the others lose up to 1.1 points on average.
Those figures are means over the draws: a single wrong choice keeps the whole loss. None of the choices was built.

The mean of both is the best rule here, but cost 3.9 points in the ordinary fleets above. These differ in that no other holder has the node's task, which a node could learn without any label.
A slot for `local` on only such nodes is the most promising next step. It needs the holders' tasks in the surveys, and was not built.
