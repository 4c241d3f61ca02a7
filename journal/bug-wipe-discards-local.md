# A wiped node that served its local model answers from a far worse one

- State: fixed for a wiped or restored node; open for a new or reinstalled node whose site the shared encoders do not explain
- Rank: 1
- Scripts: `wipe_discards_local_model`
- Found by: an independent model that tested the core
- Tests: `tests/node/test_lost_local_model.py`
- Expected to fail: `tests/node/test_unexplained_site.py`. Fifteen rounds after its start, a new node with 1,000 labels scores 62 beside a neighbour with another site, and 84 alone.

## How it showed

A node with 1,000 labels was wiped and got its samples again. It was ready on `shared` at 25 points, where it had had 87, for about 25 rounds.

## Cause

Nothing outside the data directory recorded the choice, and an idle `local` waits 32 rounds before its first fit.

## Fix

The external record has the number of samples of a `local` that its score has selected. After a wipe or a restore, the node retrains it with up to 16 updates in a round,
and answers 503 until it has had the updates of the samples that are back. A crash meanwhile keeps that state. If the rest of the samples come later, they train at the same rate.
The weights are not copied to the backup, which holds only what the mesh has shared, and which no deletion of samples would reach.

A first version also waited for the updates of samples that kept arriving, and for those of a restored disk that had `local`. The wait now covers only the lost model's samples,
and such a disk serves while it trains on. The wait also ends once the lower bound of each task's score has reached the lost model's score.

## Cost

The node answers later: 1,000 samples earn 82 updates, which take at least 6 rounds, and 82 if every job is late. A machine that is set up again has no record, and starts like a new node.
A new node serves `shared` until `local` has had enough updates. In one tester's fleet that took up to 80 rounds, at 40 to 48 points in place of 92.
