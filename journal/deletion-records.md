# Deletions as records

## Problem

Release 0.4.0 compared two branches by adjusting each one's anonymous label count by the other's. The order had cycles, backups undid
deletions, and a deletion unlearned nothing while another large holder was down.

## Decision

[docs/design/forks.md](../docs/design/forks.md) has the rules. In a simulated star of three radar nodes, one holder replaces 3,000 labels by 1,000
while another with 3,000 is down. The cells are the accuracies of new heads on the shared encoder, for seeds 101 to 103. A site that
was never learned scores 37 to 40. `tests/sync/log/test_retraining.py` has the probe.

| site | 0.4.0, 60 rounds later | records, 16 rounds later |
| --- | --- | --- |
| deleted | 89, 88, 86 | 39, 38, 38 |
| corrected | 40, 39, 38 | 64, 65, 63 |
| the absent holder's | 81, 83, 76 | 40, 40, 41 |

That gain comes from releasing the anchor. The records decide the forks. On seeds 101 and 103, the absent site was back at 74 within 20
rounds of its holder's return. These runs preceded the correction of displacement below.

A fall to 39 looked like incomplete unlearning, but it is that probe's floor: a node's kernel head scores 38 on any encoder. A ridge head on 200
labels sees only the encoder. There the deleted site falls from 87 to 19 in 16 rounds and to 15 in 60, against 10 and 12 if it was never stored (seed 101).

## Erasing weights

`deletion_freezes_shared_encoder` still failed, with 80.8 against 95.6. One of two cameras deletes 3,000 transposed frames and stores 600 correct
ones. The other has 60 labels and a spent privacy budget. These are its simulated accuracies 33 rounds later, for seeds 1 to 3.

| change | accuracy |
| --- | --- |
| no mistake to delete | 92, 93, 93 |
| the schedule restarts | 69, 68, 69 |
| and the evidence falls to the ledger's, which stops the served average sooner | 63, 64, 45 |
| the schedule restarts, and the weights lose the deleted fraction of their distance from the initial ones | 90, 88, 91 |
| the same with the lower evidence | 91, 88, 90 |
| **the same without it, and at most the fraction of the weight that is not spent** | 92, 92, 92 |

We first blamed the evidence. The cause is that eight full steps and their decay do not undo 40 steps on other labels. A lockstep prototype had found
no gain in halving the weights, but it measured only the deleted site. Erasing also lowers that sooner: 14, 12 and 16 after 16 rounds (seeds 101 to 103).
The absent site is back at 70 to 73 within 20 rounds of its holder's return, against 70 without erasing. The last row's seeds 1 and 3 had a round
between the deletion and the new samples.

On real processes the script then passed five times in a row, with 94 to 99 for the small node.

## What the nodes serve

`tests/node/test_unlearning.py` follows the served models. The absent holder scores 91 before the deletion, and 91 for 24 entries after its return, across a restart.
Its retained model has learned the deleted labels, so it then leaves. The holder falls to 87, and had not regained those 4 points 8 rounds later. That is open.

## The bound

With 12,000 holders, of which 2,000 delete in every round and 7 grow large, a survey's labels take under 200 bytes and a ledger under 150
(`tests/sync/log/test_ledger.py`). By construction a ledger has at most 6 credits, and a node keeps at most 128 records.

## What failed

Scaling all credits down to the evidence also lowered a present holder's, from 1,094 to 746. A bus that had deleted a half-learned file then
beat the fleet. Now only absent holders' credits are displaced.

## Options not built

| option | why not |
| --- | --- |
| A credit for every holder | It does not fit an entry at 12,000 nodes. |
| A weighted sample of holders | Two sampled small holders could reset the fleet. |
| Ranges of arrival numbers in records | They would be exact, but training updates do not carry arrival numbers yet. |
| Refusing a branch until it has retrained | It delays a heal beyond the reconvergence bound. |

## What remains of the old code

`sync/log/contributions.py` tells on which branch a privacy budget was spent, which the pool cannot. It has no part in deletions any more: a holder that
cannot contribute reports at most the `remaining_count` of its latest record. The earlier fraction missed labels that arrived a round after the deletion.
