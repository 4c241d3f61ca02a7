# Buses carry a cut-off sequencer's entries, so the majority elects no other

Rank 3, fixed. It cost steps and privacy budgets; no checker failed.

## What happened

In [the run at full size](../full-size.md#with-positions-repairs), radar's sequencer was node 10105, one of the west's first. That area was cut off in rounds 40 to 54.

| rounds | entries that most holders got | members | counted | surveyed, by the entry |
| --- | --- | --- | --- | --- |
| 41 to 51 | 5 | 262, then 1 to 9 | at most 1 | 5,829, falling to 921 |
| 53, after a handover | 1 | 175 | 0 | 120 |
| 56 to 67 | 5 | 2,700 to 3,900 | 26 to 526 | 121, then 4,900 to 5,600 |

So the log had no useful step for 17 rounds, and then up to 19 times the members that it should have. The other three logs took 8 to 10 steps during the partition.

## Causes

Wrong guess: that the sequencer stood behind failing links. A partition without buses did not reproduce it, since the majority elected another within three rounds.

1. **Buses.** Ten of them change their area in each round. Each brought the west's latest entry, which extended the city's head and restarted every timeout. No sum could return.
2. **Old surveys.** All five kept surveys of a sampled cohort competed, so a full one hid the partition from the sequencer for four entries. Its branch also gained their evidence.
3. **Thresholds for another slot.** A holder that was late for one slot counted as unable. A longer slot then let thousands pass thresholds that were meant for a few.

The sequencer had good reason to be in the west. Six bridges join random nodes of two areas, so an outer area is a shortcut, and often holds the mesh's median.

## Fixes

| rule | its own effect |
| --- | --- |
| A node does not announce an entry whose survey or step lacks most holders to a neighbour that it met afterwards | The majority takes 6 and 8 steps with at least 84 contributors in the partition's 15 rounds, from none |
| A survey competes only for two entries after its last part | The cut-off sequencer sees the partition in its second entry, from its fifth |
| Late holders count in the survey, and the thresholds are for the share of the value that the slot covers | When the slot grows after step 24, the next four cohorts have 170 to 233 members, from 697 to 853 |

The first row is of the engine alone, with 984 nodes of which 60 are buses, on seeds 1 and 2. The last is of 1,640 nodes without buses, on seed 1. Its two runs had different sequencers by then, and slots of 1.1 and 1.4 rounds.
The minority still gets the majority's entries by bus, which keeps it from forking.

Not built: a histogram by task, value and return time together, which would be exact and several times as large. A flag for a missing way back does not work, since a bus that has moved takes rounds to notice that its old links are down.
