# Declared changes of a site, and local experts

## Problem

A node inferred rotations, obstacles, faulty receivers and changes of unit, and rewrote or dropped labels accordingly. Six of the nine open bugs of rank 1 came from that:
on real positions, a crossing road cost the first road 55 points on average. [The earlier entry](drift-posterior.md) has that mechanism.

## Decision

No label is rewritten or dropped on an inference. Rotations and units are [declared](../docs/operations/drift.md), and local experts follow the rest.

- A declaration names the first sample of the new site, so it is exact under any clock, and is found again after a wipe. Its last eight ids did not suffice for that, since feedback does not return, so it also names the ends of files and batches. The node shifts the earlier labels, or converts the later readings, in memory.
- The experts are a table beside the heads. They change no head and no encoder, so removing them gives exactly the node without any correction.
- The neighbours' reports of a rotation are gone. A declaration for a group replaces them.
- An earlier release stored no correction. The first start compares the stored model with the stored labels, and declares what that model follows.
- `data/origins.py` and `data/magnification.py` stay. They only choose the normalisation, which lets distant roads train, and drop no row. Their removal was not measured.

## Results on sites that were not tuned on

`benchmarks.task_study.changes` on the positions of DeepSense scenarios 5 and 8, seeds 101 to 103. A node has 200 labels in random order, and is scored on other drives after each number of further labels.
The changes are simulated. Tuning used scenarios 1 to 3 and the camera of scenario 5, with seeds 1 to 3.

| event | 2 | 4 | 6 | 16 | 32 | 64 | 128 | the experts add: mean, worst | suspected moves |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| none | 79.7 | 79.8 | 79.7 | 80.0 | 80.3 | 80.4 | 80.8 | 0.0, 0 | 0 of 6 |
| declared rotation | 66.7 | 76.1 | 76.5 | 80.7 | 80.7 | 80.2 | 81.1 | 0.0, 0 | 0 |
| declared, but none | 79.3 | 79.8 | 79.4 | 80.0 | 80.3 | 80.4 | 80.8 | 0.0, 0 | 0 |
| declared unit, no factor | 75.6 | 77.4 | 79.9 | 79.9 | 79.4 | 80.1 | 80.9 | 0.0, 0 | 0 |
| rotation | 13.1 | 13.1 | 13.4 | 55.3 | 73.0 | 77.2 | 76.8 | 27.4, 0 | 6 |
| the same before [the site's switch](#one-switch-for-the-whole-site) | 13.1 | 13.2 | 13.5 | 20.8 | 24.2 | 71.7 | 75.8 | 14.7, 0 | 6 |
| obstacle | 54.2 | 54.1 | 54.1 | 54.1 | 64.5 | 77.8 | 82.0 | 7.1, 0 | 0 |
| lane, 4 m away | 79.8 | 79.4 | 79.5 | 79.1 | 79.9 | 80.0 | 80.0 | -0.1, -3 | 0 |
| crossing road | 79.6 | 79.1 | 78.7 | 78.9 | 77.5 | 75.9 | 68.8 | -0.8, -35 | 1 |
| 16 random labels | 79.8 | 79.5 | 79.1 | 76.9 | 77.8 | 78.4 | 79.1 | 0.0, 0 | 0 |
| 16 stuck labels | 79.9 | 79.5 | 79.4 | 77.5 | 78.4 | 78.6 | 79.7 | 0.0, 0 | 0 |

A run has recovered once it is within 5 points of the unchanged site. The median run takes 4 labels after a declared rotation. After an obstacle it takes 64.
After an undeclared rotation, at least half are still short at 128. The first road's loss beside a crossing road is mostly that of the heads.
The means include steps of 2 to 6 labels, in which no expert starts; over 16 to 128 labels, the lane costs about 0.2 points and the road 1.4. Before the site's switch, each cost 1.2, and 16 and 27 at worst.

Labels in recorded drives, and cameras, were measured only on the tuning sites.

## The cost in a fleet

`drift.toml` at its full size, simulated with seed 0: 100 nodes, whose sites all drift in rounds 100 to 109. Most nodes get one label in 20 rounds, and the rooftops none. Cells are the fleet's mean points. Both new runs are of 799110e2.

| round | 100 | 110 | 120 | 130 | 150 | 170 | 200 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.1, which inferred rotations and told its neighbours | 85.0 | 39.8 | 40.1 | 40.5 | 46.5 | 55.2 | 65.9 |
| Undeclared | 85.6 | 39.9 | 40.2 | 40.6 | 41.1 | 41.9 | 42.8 |
| Declared | 85.6 | 42.5 | 58.2 | 64.8 | 70.0 | 73.1 | 74.9 |

So the replacement costs a fleet that declares nothing 23 points after 90 rounds, and gains one that declares 9, and 24 after 20 rounds. About 5 labels are far too few for a local expert. The rooftops end at 35.5 in all three runs.
This is one seed. The declared run passes its expectations: `local` has 54.9 and `central` 75.0, so it closes 99% of the gap. The undeclared run is 32 points below that `central`, which knows every move, so it cannot meet `min_gap_closed`. The references of 0.5.1 did not finish.

## The upgrade

Real nodes of 139a2c3a with 600 synthetic positions were killed and started with this code. All scored 100 before, at the first answer, and for 15 rounds.
After a rotation by 6 beams with 40 later labels, the node declared `upgrade-1`, with a shift of 6.0. It declared nothing for an unchanged site,
or after positions that were 100 times as large, where both units train. No real recording was upgraded.

## Options for the experts

Offline, on the tuning sites' rows. Without experts, an unchanged site scores 81, a rotation 12, 15, 19, 31 after 16, 32, 64, 128 labels, and an obstacle 54, 54, 54, 65.
The design of this table scores 12, 21, 71, 76 and 54, 59, 74, 81. Its lane costs 0.5, and its crossing road 1.6, or 45 at worst. Each row compares with the design of its time.

| option | result | kept |
| --- | --- | --- |
| The head's leave-one-out outputs as the reference, as in the prototype | The head blends both periods. Rotation 71 at 64 and 128; crossing road -20 | No |
| The older neighbours' labels as the reference, with no test of the road | Crossing road -42, lane -20, unchanged -2.1 | With the test |
| A second pass with the shifts undone | Unchanged: from -1.3 to -0.3 | Yes |
| Another road by the rank of the nearest distance | 0.55 for one road against 0.8 for two, with overlap | No |
| Another road by Hotelling's T², without the direction along the road | Leaving that direction out doubles the power | Yes |
| A least effect in that test | Level on real sites. Without it, chance ended a followed rotation in 1 of 3 synthetic seeds | Yes |
| The gated variant: a lower cost for the shift that the whole site shows | Rotation 64 against 39 at 32 labels, and 73 against 66 at 64; crossing road -4.6 against -2.1 | Replaced by the site's switch |
| That test from 4 observations, in place of 6.5 | Rotation 61 at 32 labels; crossing road -5.5 | No: the road wins |
| No least number of observations | A rotation on drives scores 73; their crossing road -23 | No: the road wins |
| A switch at 2 standard errors, in place of 3 | Rotation 73 against 71; crossing road -5.5 against -2.2 | No |
| No such test of significance | 64 to 91% of the anchors changed on stationary, noisy beam indices | No |
| Weights by the labels' reliability, in place of that test | Obstacles lose 7 | No |
| No state for unexplained labels | 64 random labels cost up to 60 | No |
| A kernel regression as the answer, in place of a table | 1 to 2 points more | No: the table is simpler |
| A distance that weighs each coordinate by the labels | Crossing road -6.3 | No |

An estimate takes about 50 ms, where the earlier one took 94 to 206.

## One switch for the whole site

We had concluded that a fast rotation and a safe road conflict. That was wrong: each anchor had found its own switch and tested its own few rows.
With one split for the whole site, the mean of the same statistic separates 18 rotations from 36 roads on the tuning sites at 16 labels: at most 2.2, against at least 2.6.
So `site_switch.py` runs the same search once over the site's newest 256 rows, and the test of the road uses its split. An anchor adopts the shift only if its own later rows support it.

Offline, on the three tuning sites with six seeds, beside a kernel regression. An unchanged site scores 78 to 79.

| option | rotation at 16, 32, 64, 128 labels | lane; crossing road, mean gain | kept |
| --- | --- | --- | --- |
| Before | 12, 24, 71, 76 | -1.0; -1.5 | |
| A lower significance for the site's shift | 12, 28, 72, 76 | -1.0; -2.9 | No |
| That, larger groups, and a test of the road from 4.5 observations | 12, 61, 69, 75 | -1.7; -0.8 | No |
| The site's switch, beside the gated costs | 53, 64, 72, 76 | -1.0; -0.1 | No |
| **The site's switch alone** | 53, 64, 72, 76 | -1.0; -0.1 | Yes |

It needs 12 observations, so 8 recorded drives give the same results as before, and so should the 5 labels of a node in `drift.toml`. That scenario was not run again.
The test of the road rejects about one rotation in ten. On the noisiest site, the search misses a third of them.

**False experts by chance.** An audit found experts on a twentieth of a stationary site, which cost 4 points for 8 rounds. Its beam indices follow one of two latent values, so a neighbourhood spans many beams.
On such data, 4 of 120 estimates were false, and three of those were the site's switch, which changed most anchors. The limit of 3 standard errors ignored that the search tries thousands of anchors, rows and experts.
False switches reach 4.5, and true ones have a median of 7. So one anchor with a similar expert must now reach 5.5. None of 500 estimates is false then. Offline, a rotation loses 1.6 points at 16 labels and an obstacle 0.7 at 64.
The size of the effect does not separate them: the search selects rows on which the earlier expert fails.

**A gap in the earlier labels.** A later audit still had experts on 5% of a stationary site, which cost 4 points. Its earlier rows had beams 4 to 6 and 8 to 11 there, and five rows of beam 7 then arrived in close succession.
No reference could pick that beam, so a fixed beam led by up to 7.2 standard errors. A shift within 4% of the beams was already no change, and now neither is a fixed beam that such a shift explains as well.
That removes all 19 false estimates among 36 on that node's rows and encoders. Offline, none of 800 estimates on five real sites changes, with or without an event (seeds 201 to 204).
Of 3,000 estimates on fresh stationary data, one is false, with and without this rule. It was not traced.

**A wrong guess.** Under partial sweeps, experts answered for half of a stationary site. We blamed a new node's first sweeps, and ended the experts once under a fifth of their rows were outdated.
That hid the symptom. The heads' selection of rows had taken each beam of a partial sweep for an output, and had cut old labels to one beam. That is fixed, and the rule is removed.

## Options for the declared estimate

On the tuning sites, it scores 77.5, 78.5, 78.8 after 2, 4, 6 labels, where the unchanged sites score 81.8. Without the subtraction of the noise floor and the posterior mean of the curvature, it scored 72.9, 75.1, 75.0.
A standing user decided the estimate until each area's weight was limited. A move is measured against the rows since the last suspected rotation before it;
against all rows, a late declaration shifted the newest ones twice.

The reference `central` uses this estimate for every move. On the six cases of `benchmarks.drift_heads`, seed 1, ridge heads score 84.9, 81.2, 76.2, 65.7, 84.4, 77.9 with it, and scored 85.0, 78.8, 50.5, 41.7, 84.9, 77.3 with the earlier correction and a true report.
`local` knows only the declared moves and has no experts, so it is weaker than in 0.5.1 after an undeclared drift. Compare such runs in points, not in the gap that they close.

## What fails

- An undeclared rotation takes about three times the labels that it did, and stays about 4 points short until it is declared. On the tuning camera, before the site's switch, it reached only 60 and 73 of 95 points at 64 and 128 labels.
- A few drives cannot tell a rotation from another road, so the experts ignore them. They may still raise a suspicion, also a false one.
- The synthetic city's large drifts move the road too, and often count as another road. With seed 4 and 8 labels a round, one of two nodes rose from 10 to 52 points in 10 rounds, and fell to 24 when its expert ended 8 rounds later.
- A node [forgets an obstacle](bugs/history-drops-obstacle.md) after thousands of labels from elsewhere.
- The model-based test's random histories stack four events. In 3 of the first 12 seeds, a part of the road is then under the test's accuracy; six of those seeds are in the suite. None has changed a label.
- While an archive with unordered ids [returns in parts](bugs/partial-return-misplaces-declaration.md) after a wipe, up to 3% of its rows count as later ones.
- The experts of `blockage` are tested only on stationary labels, and are off by default.

## Reproductions that need a declared twin

[The run of all reproductions](reproductions-0.6.0.md) lists them.

## Next

1. Let the neighbours' suspicions of a move raise a node's alert, since a node with 5 labels cannot suspect one. That would shorten the time until an operator declares it.
2. Answer a shifted area with the heads' outputs, shifted, from a head that is fitted on unshifted labels. The table stays about 4 points short at 128 labels.
3. Give `local` the experts.
4. Measure the removal of `origins.py` and `magnification.py`.
