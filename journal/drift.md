# Following a site that changes

## Problem

In `scenarios/drift.toml` the sites move halfway to new ones at round 100, and old samples keep their labels. At round
200, on seed 0, the mesh scored 43.1, `central` 43.7 and `local` 36.3, against about 86 before. Old labels outvoted new
ones for ever, in the references too.

## Decision

A beam head is fitted on the newest rows alone when they predict each other significantly better that way
(`model/drift.py`). The test has no state, costs under 1 ms, and changes nothing unless it fires. A forgetting factor
would have cost accuracy on every site that does not change.

## Measurements

Central encoders, 100 simulated nodes, 0.1M parameters, seeds 0 and 1. Scores are beam points at round 200 of `drift`.
False alarms are counted on shuffled histories of unchanged `district` nodes, and on 143 DeepSense 6G nodes.

| rule | beam points | false alarms, synthetic | false alarms, real drives |
| --- | --- | --- | --- |
| keep all rows | 27.8 | 0 | 0 |
| window against all rows, threshold 0.1 / 0.3 / 0.7 | 37.1 / 35.8 / 31.9 | 14 / 1 / 0 of 2,840 | 39 / 19 / 5 |
| new rows' error against old rows' error, threshold 0.5 | 40.3 | 551 of 2,840 | 80 |
| threshold 0.3, discounted by the features' autocorrelation | 35.0 | 2 of 8,520 | 1 |
| **and at least 10 rows, of which the old or the new are predictable** | **35.0** | **0 of 8,520** | **0** |
| the best window, chosen on test samples | 46.5 | | |

- The same test on blockage heads lowered their score from 73.0 to 72.0, so they keep all rows.
- The first version was calibrated on trained encoders only. On untrained ones it fired for up to 15% of the nodes,
  which a protocol test exposed. With the predictability condition that is 0 for images and 1 to 3% for positions, and it
  lasts only until the encoder has trained.

`sheafmesh simulate scenarios/drift.toml --seed 0`, at round 200 and before the last row's two conditions were added,
gave mesh 57.4, `central` 52.0 and `local` 36.5. The gap expectations now hold. The worst tenth of nodes is still 4 to 7
points below `local` (it was 12), so the scenario fails its limit of 1. `district` passes and reaches its target at
round 20, as before.

## What limits it

Labels. In this scenario a roadside node gets about five new labels in 100 rounds and a rooftop none, and five labels do
not determine a beam head: even the best window scores 46.5. The next thing to try is to keep the old rows and shift
their labels along the beam axis by the offset that fits the new ones, which needs two or three labels. The encoders
also still train on the old rows.

## False alarms with beam indices

The table's rule was calibrated on power vectors. The audit, whose labels are beam indices, then saw single rounds at an
accuracy of 0.09 to 0.44 in a fleet at 1.00: three new rows that happened to share a label predicted each other
perfectly, and the head was refitted on them alone, without its 440 other rows. False alarms on 1,500 unchanged
histories of index labels, with 48 narrow features:

| rule | 15 rows | 40 rows | 120 rows | a scene repeated 3 or 10 times |
| --- | --- | --- | --- | --- |
| as above | 45 | 131 | 10 | fires |
| and the window's own autocorrelation, and at least sqrt(rows) / 2 new rows | 42 | 124 | 7 | no |
| and the new rows must be predictable (not kept) | 24 | 45 | 4 | no |
| **the second row, with a threshold of 1.5 for index labels** | **0** | **3** | **0** | **no** |
