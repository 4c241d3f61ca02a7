# A wiped node that served its local model answers from a far worse one

- State: fixed
- Rank: 1
- Scripts: `wipe_discards_local_model`
- Found by: an independent model that tested the core
- Tests: `tests/node/test_lost_local_model.py`, `tests/node/test_unexplained_site.py`

## How it showed

A node with 1,000 labels was wiped and got its samples again. It was ready on `shared` at 25 points, where it had had 87, for about 25 rounds.

## Cause

Nothing outside the data directory recorded the choice, and an idle `local` waits 32 rounds before its first fit.

## Fix

The external record has the number of samples of a `local` that its score has selected. After a wipe or a restore, the node retrains it in up to half of each round,
and answers 503 until it has had the updates of the samples that are back. A crash meanwhile keeps that state. If the rest of the samples come later, they train at the same rate.
The weights are not copied to the backup, which holds only what the mesh has shared, and which no deletion of samples would reach.

A first version also waited for the updates of samples that kept arriving, and for those of a restored disk that had `local`. The wait now covers only the lost model's samples,
and such a disk serves while it trains on. The wait also ends once the lower bound of each task's score has reached the lost model's score.

## Cost

The node answers later if those updates outlast its catch-up. 1,000 samples earn 82, which take 82 rounds if every job is late.
A first version also allowed only 16 in a round, so that 8,192 samples took 34 rounds on any hardware. That limit now applies only while the node serves.

## A new or reinstalled node

It has no record, and served `shared` until its idle `local` had had enough updates. In one tester's fleet that took up to 80 rounds, at 40 to 48 points in place of 92.

Such a node now runs a [trial](../../docs/design/mixture.md#joining-a-trained-fleet) of `local` during its catch-up, and the usual comparison decides. It needs no detector of an unexplained site, and no wait.
A simulated node with 1,000 labels joins a neighbour with 10,000 of another site, on an encoder of four hidden units:

| | first answer | 11 rounds later |
| --- | --- | --- |
| before | 57, after 4 rounds | 62 |
| with the trial | 86, after 4 rounds | 87 |
| alone | 74, after 1 round | 84 |

**Cost.** A node that joins, is wiped, is upgraded, doubles its samples or scores under 90 in a new fleet takes 16 to 48 updates of `local`, in up to half of each round.
If every job is late, the trial takes one update in a round, as training alone does, and the node answers from `shared` until `local` leads.
A node with under 10 independent held-out rows or with costly encoders runs none: that is [the open bug of few labels](worse-than-alone.md).

**An attempt that failed.** A trial on every node at its log's 16th entry also moved ordinary nodes of new fleets to `local`, in three tests: a young log is still 3 or 4 points behind on a large node.
Running none in a new fleet left the bug there. So a node that has served from the logs' first 8 entries switches in its trial only for a lead of 10 points beyond the margin, and otherwise discards what it has trained, unless its idle `local` is due anyway.
Such a node serves `shared` for the first 16 entries. [A later fix](new-fleet-selects-local-late.md) covers smaller losses.
