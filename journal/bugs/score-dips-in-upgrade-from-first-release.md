# A small node's score dips while a fleet of 0.1.0 is upgraded

- State: open only while a node still runs 0.1.0; the part after its own upgrade is within the limit of 2 points
- Rank: 3
- Scripts: none
- Found by: an independent model that checked release 0.5.0
- Tests: `tests/compatibility/test_release_0_1_0.py::test_first_fits_with_kernel_heads_keep_the_accuracy_of_the_stored_model`
- Expected to fail: `tests/compatibility/test_random_upgrades.py::test_small_node_of_the_first_release_keeps_its_score_after_its_neighbours_are_upgraded`

## How it showed

With wheels of 0.1.0 and 0.5.0, the benchmark's node with 80 labels lost 2.6 to 3.8 points in three runs of four. One run with today's code and seed 201, on shared cores, lost 2.2.

| rounds | the node runs | score |
| --- | --- | --- |
| 22 | 0.1.0 | 94.5 |
| 58 to 62, the benchmark's reference | 0.1.0 | 92.3 |
| 101, its neighbours upgraded | 0.1.0 | 91.1 |
| 110 to 113 | this release, `local` and then `shared` | 90.0 to 90.2 |
| 115 to 144 | this release, `shared` | 93.1 to 93.3 |

## Cause

Under 0.1.0 the node's score falls steadily from round 22 on, and it keeps falling until its own upgrade, which comes last. That is 1.2 of the points, and no later release can change it.
The other 1.1 points last for the first four or five rounds in which it answers under this release. They come from the kernel heads, which 0.1.0 lacked and the first fit adds.
Refitting the directories that 0.1.0 left in two later runs gave these scores. The code head changed them by at most 0.2.

| seed | labels | stored model | first five fits | without kernel heads |
| --- | --- | --- | --- | --- |
| 201 | 1,000 | 96.6 | 96.7 to 97.2 | 96.6 |
| 201 | 300 | 95.9 | 95.0 to 95.6 | 96.0 |
| 201 | 80 | 92.8 | 91.2 to 92.1 | 92.9 |
| 203 | 300 | 95.2 | 94.8 to 95.1 | 95.2 to 95.3 |
| 203 | 80 | 90.9 | 90.6 to 90.8 | 91.0 |

With seed 203 the small node lost 2.6 points, all while it ran 0.1.0 without its neighbours. It was back at 93.2 in the first answer measured after its upgrade.

The stored fleet of 0.1.0 in `tests/compatibility` does not show the dip. Each of its nodes, started alone, gains 2.7 to 3.9 points with its first answer, and then loses at most 0.6.

## Fix

None. The kernel heads gain more on the stored fleet than they lose here. The changelog says to upgrade the nodes with the fewest labels first. In that order, seed 203 lost at most 0.8 points.
The expected failure runs only 0.1.0's own code, in its simulator, where a node with 80 labels loses 7 to 10 points in 120 rounds without links.

## Cost

None, since no code changed.
