# Deletions as records

## Problem

Release 0.4.0 compared two branches by adjusting each one's anonymous label count by the other's. The order had cycles, backups undid
deletions, and a deletion unlearned nothing while another large holder was down.

## Decision

[docs/forks.md](../docs/forks.md) has the rules. In a simulated star of three radar nodes, one holder replaces 3,000 labels by 1,000
while another with 3,000 is down. The cells are the accuracies of new heads on the shared encoder, for seeds 101 to 103. A site that
was never learned scores 37 to 40. `tests/sync/log/test_retraining.py` has the probe.

| site | 0.4.0, 60 rounds later | records, 16 rounds later |
| --- | --- | --- |
| deleted | 89, 88, 86 | 39, 38, 38 |
| corrected | 40, 39, 38 | 64, 65, 63 |
| the absent holder's | 81, 83, 76 | 40, 40, 41 |

That gain comes from releasing the anchor. The records decide the forks. On seeds 101 and 103, the absent site was back at 74 within 20
rounds of its holder's return. These runs preceded the correction of displacement below.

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

## Open

- `sync/log/contributions.py` remains. It tells on which branch a privacy budget was spent, which the pool cannot.
- Not measured: `district`, the fault search, and real processes.
