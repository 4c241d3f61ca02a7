# Late and incomplete jobs

## Problem

A round's job fits the heads on embeddings that it must compute before a deadline. Three rules traded accuracy for that deadline, and each replaced a better served model.

| rule | measured fall |
| --- | --- |
| After 0.3 rounds, a node with user code dropped its head on the stepped weights. | 74 to 18 points on a real node (`slow_round_drops_stepped_head`) |
| Rows that were not recomputed were moved by a linear map, however badly that fitted. | 76 to 66, and up to 17 points below |
| Rows that had arrived and were not computed yet were left out. A large ingest replaces all head rows, so the fit had 32. | 91 to 78 |

The head was also dropped for good once a growing sample count took its pass over the nominal cost limit.

All figures are the R² of a regression on 600 sequences, with an LSTM or a pointwise layer, one seed each, under a scripted clock unless stated.

## Options

| option | largest fall | commits in 30 rounds of `uncounted_encoder_cost_skips_commits` (26 required) |
| --- | --- | --- |
| Before | 56 | 30 |
| Always keep the stepped head | 13 | not run |
| Also continue the pass until the map is accurate, and commit late | 2 | 22 and 18 |
| **Continue the pass in the next rounds, and serve the last complete fit** | 0 | 29 |

My first guess was that the map is usually accurate, so that late commits would be rare. For the decomposing encoder of that script it never was: each entry needed a whole pass of 2 rounds.
A smaller ridge for the map (0.01 or 0.001 in place of 0.1) needed about as many rows, and a score then fell further.

## Design

A fit that does not end in its round keeps its weights and its rows (`model/pending_fit.py`), so it ends however fast entries and labels arrive. The node trains, contributes and commits meanwhile.
Heads are valid only with the weights that they were fitted on. So once the log has moved on, the private record holds those weights too, and predictions, programs and exports use them.
My first version kept only the heads, and scored -86.

The map stays, because it saves both the delay and that copy. It counts if its leave-one-out error, over all rows, is below a fraction of the variance. Largest fall and mean score over 30 slow rounds, which begin after 1, 2 or 4 fast ones:

| fraction | 0.35 rounds for each call | 0.005 rounds for each row | rounds with a copy of the weights, of 90, at 0.002 for each row |
| --- | --- | --- | --- |
| 0, so no map | 0; 83 | 0; 85 | 90 |
| **0.003** | 0; 86 | 0; 90 | 39 |
| 0.01 | 4.5; 88 | 0.4; 93 | 2 |
| no limit | 17.4; 92 | 3.0; 94 | 0 |

A fit cannot wait in two cases. After a deletion, the served heads have learned deleted labels, so the pass ends with the round. After a start, a lost fork or a revert, no earlier heads suit the weights, so the job waits for the pass.

An idle LOCAL model trains inside the job, and its limit used only the counted cost. With 2 ms of uncounted time a row, its trial left a node one commit in 11 to 16 rounds.
A node now skips it if a whole pass through user code, at its best measured speed, takes over 0.3 rounds. The same real node then committed in each of 62 rounds (one run). It has no `mesh_gain`, like any costly encoder.

## Cost

- A slow node learns later: the table's mean scores are 4 to 6 points lower than with an unchecked map, and never fall.
- Its answers come from weights that trail the log by up to two passes. Its replica of the log is the same as every other holder's, and that is what the checkers of agreement compare.
- Each such fit writes one copy of the encoder's weights. A node that fine-tuned ResNet-18 on 49 frames wrote 180 MB every four rounds, or 390 GB a day. So an encoder of over 2¹⁹ parameters makes no copy.
  Its commits name the log entry that the heads were fitted to (`sync/log/kept_entry.py`), and the stored chain reaches back to that entry. Without a log, its job waits for accurate embeddings.
- With 800 frames on one core, a holder of ResNet-18 then went 1.5 rounds without a commit, in place of 9 to 10 (a copy of `backbone_holder_stops_committing`, 14 rounds, one run).
  With 300 frames it also trained `local` and compared a frozen model. Those passes are not spread, and the gap was 6 rounds.

## The other models

If a whole pass takes over 0.3 rounds, `local` and each frozen model get a tenth of a round for their steps and as much for their passes, and defer their fits like the shared model.
They start from a copy of the last fit's embeddings, so freezing a model takes no pass. A reloaded node gets that copy from its predecessor.

| real nodes with ResNet-18, one run each | before | now |
| --- | --- | --- |
| Rounds without a commit once `local` trains | 3 of 11, with 120 frames and a frozen model | none of 14, with 300 frames; no model was frozen |
| A deletion just before a reload, with 253 frames | not measured | No request failed. The first commit came 18 s after the reload, so one round had none. |

The refit after that reload has the limit of any refit after a deletion: its pass ends with the round, and the fit follows. So it misses the target of one round.

## Next steps

- Rows that arrive in a round without a fit get no novelty weight.
- Spread the passes after a start and a lost fork over rounds too. Stored embeddings would save the first.
