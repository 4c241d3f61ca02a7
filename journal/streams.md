# Learning from streams of labels

## Problem

The step size and the served average fell with the step count. A fleet whose labels arrived over time therefore served the
weights of its first rounds, and a converged fleet hardly followed nightfall. The buffer kept only the newest rows, so a
sensor at 100 Hz scored below one at 10 Hz, and nothing limited the samples that waited for a round.

Figures are from lockstep unless marked. Seeds 1 to 3 tuned, and others are reported in [the docs](../docs/design/streams.md).

- *Stream*: points of 20 synthetic nodes with 10 to 30 initial labels and 0.2 to 5 more a round, on seed 1.
- *Night*: `benchmarks/input_shift.py`, 40 rounds after the shift: five nodes with labels / one without.

## The rates follow the labels' freshness

The flag "these labels have changed" became a number: the decaying sum of the new rows' share of the leave-one-out error.
It needs no detector and no threshold, and surveys carry a level, so a lost one costs nothing.

| stream, by itself | round 20 | 30 | 40 | 60 |
| --- | --- | --- | --- | --- |
| least averaging rate `0.03 F`, about that of release 0.4.0 | 70.6 | 73.6 | 75.7 | 79.6 |
| `0.25 F` | 71.3 | 75.8 | 78.0 | 82.0 |
| and a least step rate of `0.7 F` | 71.4 | 75.5 | 77.8 | 82.3 |
| and `0.5 F` for the average | 71.5 | 75.9 | 77.8 | 81.9 |
| and `1.2 F` for the step | 71.4 | 75.2 | 77.8 | 81.1 |
| the third row, with four times the new rows' effect on the heads' progress | 71.4 | 75.5 | 77.8 | 82.2 |
| the third row without privacy | 74.9 | 77.4 | 78.6 | |
| 90% of the gap | 72.7 | 75.0 | 77.3 | 79.8 |

The average is the whole gain there. The step's least rate adds about 2 points at night (92.6 / 50 against 91.0 / 50), and its
double adds nothing. At a tenth of the label rates, the first and the third row score 73.5 and 76.5 at round 400.
Round 20 was limited by [privacy](stream-privacy.md), not by the schedule.

## Surprising rows, and the anchor

| night, seeds 1 and 2; each row adds to the last | five nodes | the sixth |
| --- | --- | --- |
| freshness | 93.8, 90.1 | 34, 57 |
| steps draw surprising rows more often | 95.6, 92.1 | 70, 73 |
| an anchored log trains by `F` times its present share | 95.5, 93.1 | 73, 67 |
| by twice that | 95.5, 93.9 | 84, 74 |
| a least averaging rate of `0.4 F` | 96.5, 94.6 | 77, 85 |
| for comparison: freshness alone, and no anchor at all | 94.0, 93.1 | 35, 58 |

These nodes have 140 to 260 distinct samples, so their privacy budgets were nearly spent by day, and the log trained at 3 to 25%
of its step. A batch had about 10 night rows, too few for its ridge head to give a useful gradient.

- Weighted draws lower the effective sample count, and the budget must count that. It costs speed: with fixed weights of 4, no anchor and no such
  accounting, round 20 scored 70 to 81 instead of 18 to 31. Weighting from a surprise of 1, not 2, spent so much of the budget that one seed ended at 36.
- Training on each new row at once, not in groups of 32, gained the five nodes nothing. Neither did a freshness that lasts twice as long (under 2 points).

## Which rows to keep

A lone synthetic camera node; means of seeds 1 and 2, as beam points / blockage F1. *Fast* is 333 scenes at 100 Hz. *Changed* has 100,000
independent rows, a new site, and then 4,000 or 16,000 rows. The history's density falls with the given power of the age.

| newest rows' share; power | fast | the same at 10 Hz | changed: F1 after 4,000 | after 16,000 |
| --- | --- | --- | --- | --- |
| all (release 0.4.0) | 85.7 / 74.0 | 90.1 / 80.1 | 82.4 | 85.2 |
| 1/4; 0.5 | 90.8 / 79.7 | 90.8 / 80.1 | 71.5 | 76.9 |
| 1/4; 1 | 90.3 / 79.1 | 90.4 / 80.5 | 74.5 | 80.7 |
| **1/2; 0.5** | 90.1 / 78.9 | 90.3 / 80.4 | 76.7 | 80.1 |
| 1/2; 1 | 90.2 / 78.9 | 90.6 / 80.4 | 77.5 | 81.5 |
| 3/4; 0.5 | 89.3 / 77.4 | 90.3 / 80.0 | 80.0 | 83.0 |
| 3/4; 1 | 89.1 / 77.3 | 90.0 / 79.9 | 80.8 | 84.1 |
| **as `1/2; 0.5`, but 7/8 in the buffer and all in a head for independent rows** | | | 82.3 | 84.1 |

**Wrong guess:** that one share serves all streams. History is what correlated frames lack, and it is outdated after a lasting change. So the
share follows the correlation of consecutive labels. A correlated stream keeps the cost of the row `1/2; 0.5` until its history ends, which is
131,072 rows for a head, or 3.6 hours at 10 Hz. A head of independent rows [now has a history too](bugs/constant-labels-discard-history.md).

Existing tests showed a second cost: a sensor that only the history had was fused with its outdated labels, and 2% of the answers were right.
A head's history now has no row with a sensor that most newer rows lack.

Evicting by the distance to newer readings would keep the day and drop what is outdated. It was not built: a small vehicle is below
the noise of a sketch, and the loader would have to decode the whole store.

## Memory

Real process, 224 x 224 frames at 100 a second for 100 s. Release 0.4.0 reached several GiB. With 429 and eviction by bytes while
batches are appended, the peak RSS was 2,331 MiB. `Column` now copies appended rows only when it knows which are kept: 1,929 MiB, in one run.

## Aligning images without labels

Each channel of a request was given the mean and the deviation of the day, from the last 32 requests or from the frame alone. Five converged
nodes, before any new label; means of seeds 201 to 203.

| shift | unaligned | last 32 requests | the frame alone |
| --- | --- | --- | --- |
| none | 96.1 | 96.1 | 96.2 |
| night | 13.9 | 94.5 | 94.4 |
| fog | 7.2 | 95.5 | 95.6 |
| gamma 2.5 | 16.0 | 79.3 | 79.9 |
| blur | 17.6 | 55.0 | 55.2 |
| glare | 46.6 | 12.4 | 11.8 |
| day and night frames mixed | 55.6 | 48.7 | 96.2 |

The window is never better than the frame's own statistics, and it would make an answer depend on other requests. So it is not built.
Standardising each frame needs no state, and an encoder can do it. It is no default, since glare loses 35 points, and the level of
a depth or radar image carries the label.

## Training ends without new labels

A log has converged when its freshness is 0 and its averaging rate is below 1/128. That is 512 steps in a large fleet, where `district` had gained only 0.3 points
from round 200 to 400. Holders then take no step and send no sum. Empty entries and surveys continue, since elections and deletions depend on them.
The saving in CPU and bytes has not been measured by itself.

## Nightfall on whole nodes

Simulated, 40 rounds after the shift: five nodes with labels / one without. The target is 94 / 75.

| variant, by itself | seed 301 | 302 | 303 |
| --- | --- | --- | --- |
| the defaults | 93.8 / 82.0 | 86.3 / 38.5 | 60.6 / 12.5 |
| in lockstep | | | 74.3 / 41.0 |
| all of a budget's growth can be spent | | | 80.0 / 17.0 |
| no cluster counts as a scene (unsafe) | | 96.1 / 82.5 | 96.7 / 85.0 |

So [the scene count](scene-count.md) causes the miss, not the network. A node's night frames are one isolated cluster, whose sketches are mostly noise. They count as
one sample, and nearly all are thinned. With the test on ranks, three of five nodes recognise them, after 50 to 120 frames; before, none did.

With [the test on cells](scene-count.md#low-contrast-frames), seeds 601 to 603 score 95.2 / 71.0, 96.9 / 88.0 and 97.4 / 91.5.

## Agreement against accuracy

100 streaming nodes, seed 201, simulated. The rows are from two commits, before and after the redesign of the round, so they are not a clean comparison.

| least averaging rate | points at round 20; 25; 30 | largest disagreement in rounds 21 to 30 |
| --- | --- | --- |
| `0.2 F` | 72.3; 74.0; 75.8 | 0.20 |
| **`0.4 F`** | 73.1; 76.0; 78.1 | 0.28 |
| the target | 77.9; 79.7; 80.0 | 0.05 |

Half the rate is still four times over the threshold, so it stays. `0.8 F` cost 20 nodes 1 point at round 20, and 10 local steps at least gained nothing.

## A day

Three nodes with 0.5, 0.1 and 0.02 labels a round, seed 401, in 74 minutes of one core, before training could end and before the changes of [the first steps](cold-start.md).
The references are the product's trainers only.

| hour | mesh | local | central | RSS of all, MiB | largest database, MiB |
| --- | --- | --- | --- | --- | --- |
| 1 | 67.3 | 62.9 | 70.2 | 400 | 3.1 |
| 2 | 77.8 | 70.3 | 76.2 | 421 | 3.8 |
| 6 | 85.1 | 77.8 | 83.5 | 514 | 5.1 |
| 12 | 88.5 | | | 568 | 7.1 |
| 24 | 89.5 | 85.8 | 87.8 | 583 | 12.9 |

The largest node has 4,394 samples at the end, so no buffer or store has reached its limit, and the disk is not level yet.

## Open

- The node without labels misses the nightfall target on one of three seeds.
- Five times the nodes close 75% of the gap at round 25 and 82% at round 30. [The network limits them](rounds-to-target.md#what-did-not-speed-up-the-streams).
- Copies disagree by up to 0.45 in a young stream's outages. Untried: a holder that misses entries could continue its average toward its last trained weights.
- In one run of 20 nodes, a log had eight empty entries and then one with all their weight, which raised `mean_weight` and shortened later steps.
- The day has not been run with 20 nodes.
- The day's score after a night that is longer than the buffer has not been measured. Only the rows' survival is tested.
- The database grows by about 150 bytes for each evicted sample, up to a million of them.
- A converged log still has one empty entry a round.
- `evict_oldest` ends the history at the store's limit. Thinning the store by the same rule would give a camera node a history by default.
- A head could drop the history that its newest rows contradict, as `subset_fitting.py` does for a rare sensor.
- A node at 100 Hz has no held-out score, as before.
- The attacks of `benchmarks/reading_privacy` have not been run on weighted draws.
- Surprises are not durable, so a restart during a shift slows that node's part.
- The reproduction `score_ignores_shift` failed in one of two runs, and is not diagnosed.
