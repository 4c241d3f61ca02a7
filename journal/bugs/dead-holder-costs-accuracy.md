# The movement limit costs a fleet accuracy for good

- State: fixed: [scheduled activation](../scheduled-activation.md) has replaced the limit
- Rank: 2
- Promises: C3, C4, C17, C88
- Scripts: `dead_holder_freezes_learning`, `movement_limit_loses_streamed_labels`
- Found by: independent models that tested the log and the core
- Tests: `tests/sync/log/test_activation.py`

## How it showed

Four real nodes have 2,000, 2,000, 40 and no labels. The last dies at entry 16. The small node ended at 84 and 86 points, against 88 and 92 without the death.

Three real nodes had no fault, and one got 15 labels a round for 100 rounds. A small one ended at 75 and 87 points, against 93 without the limit.

## Cause

[The movement limit](copies-disagree-at-bound.md) lowers the averaging rate. The planned rate declines meanwhile, and no later entry made up for the movement that was withheld.
A snapshot then restarts training from the served weights.

## Fix

An entry carries `withheld_rate`, the fraction of the gap that the average has yet to move. Later entries apply it within the limit, also under another sequencer.
A converged log or a spent privacy budget gives no steps, so the sequencer then writes a step of zero, which release 0.5.0 can replay too.

Every snapshot moves the rate schedule back to the step that the average has reached. If no label is fresh, a periodic one first waits up to 12 entries for that movement.

Linear probes of the served encoder in the simulator. The first four rows are means of two seeds with the four nodes above, and the others one seed of the stream.

| case | round | without the limit | before | after |
| --- | --- | --- | --- | --- |
| no fault | 120 | 82.8 | 83.2 | 83.9 |
| a holder dies at round 17 | 120 | | 81.7 | 83.6 |
| it returns at round 42 | 120 | | 82.4 | 83.8 |
| it is absent for 20 of every 25 rounds | 200 | | 80.5 | 82.0 |
| the stream | 220 | 71 | 72 | 74 |
| the stream, with a holder absent for 12 of every 20 rounds | 220 | 52 | 44 | 55 |

The first three rows were measured before snapshots moved the schedule back.

On real nodes, the stream's small node then ended at 84 to 92, from 75 and 87. With a holder that is absent for 12 of every 20 rounds it ended at 58 and 80, from 51. Traces of the entries showed two further causes.

- **Only a snapshot without fresh labels moved the schedule back.** Freshness stays above zero for about 90 entries after the last label. A snapshot at a freshness of 0.1 discarded a withheld rate of 0.61, and the later steps were too small to learn that again.
- **A replay after a lost fork counted as lag.** A returning holder used to get a snapshot at once. The limit defers that, so the holder replayed the winning term, and its `LagMeter` still knew it as current from before the fork.
  [The limit for lagging holders](../lagging-holders.md) then held the freshness at 0.07. The meter now waits until the holder has been current in the present term.

The small node's score in round 220, on seed 0, in one run each:

| | real, no fault | real, with the absent holder | simulated, with the absent holder |
| --- | --- | --- | --- |
| before | 88 | 58 | 61 |
| every snapshot moves the schedule back | | | 84 |
| a replay after a fork is no lag | | | 87 |
| both | 94 | 87 | |
| release 0.5.0 | | 94 | |

A holder that is mostly absent still has no timeout. One behind four links that each fail a fifth of the time in each direction has a path for a sixth of the time, and must agree too.

## Cost

Entries grow by 9 bytes. The limit still costs time: the stream's encoder was at 57 in round 80, against 66. A sequencer of 0.5.0 drops the withheld rate.
A snapshot during a stream still discards the training weights' lead, and the repeated steps are larger, so they are noisier.
After nightfall (`benchmarks.input_shift --simulate`), the five labelled nodes score the same in round 70 with and without the last two changes. The sixth, without labels, has 71 against 90 on seed 601, and 79 against 66 on seed 602.
A fleet whose outages all end in forks no longer takes smaller steps for them; the movement limit keeps its copies together.

## Attempts that failed

We let periodic snapshots wait for the withheld rate in a stream too. The simulated small node with the absent holder ended at 75, against 84 without that wait,
and two snapshots then came while that holder had not confirmed over 10 entries. Dropping the withheld rate at such a snapshot gave 58.
