# A sequencer behind failing links empties a sampled cohort, which then overshoots

Rank 3, open. It costs steps and privacy budgets; no checker failed.

## What happened

In [the run at full size](../full-size.md#with-positions-repairs), radar's sequencer was node 10105, one of the west's first. That area was cut off in rounds 40 to 54.

| rounds | entries that most holders got | members | counted | surveyed, by the entry |
| --- | --- | --- | --- | --- |
| 41 to 51 | 5 | 262, then 1 to 9 | at most 1 | 5,829, falling to 921 |
| 53, after a handover | 1 | 175 | 0 | 120 |
| 56 to 67 | 5 | 2,700 to 3,900 | 26 to 526 | 121, then 4,900 to 5,600 |

So the log had no useful step for 17 rounds, and then up to 19 times the members that it should have. The other three logs took 8 to 10 steps during the partition.

## Probable causes

These are read from the trace, and were not reproduced. Why entries of that sequencer reached most holders in those rounds was not traced.

1. Entries arrived late, so nearly every holder left its turn to the others. Each then counted as unable in the survey.
2. All kept surveys compete in a sampled cohort, so an old, full one hid the outage from the sequencer for four entries.
3. With almost no able holders, the thresholds fell to nothing. When the slot then grew to its limit of 2.4 rounds, thousands were in time, and no threshold bound them until a new survey had returned.

## Next

Count each holder's value by its return time, so that the sequencer can choose the thresholds for the slot that it chooses. That should also end the smaller overshoots, of 400 to 1,100 members, after each handover and each longer slot.
