# Privacy on label streams

## Spending 25% a round

The 20 nodes of `label-stream`, simulated for 60 rounds with the training code of release 0.4.0. Cells are the percentage of the
gap closed on seeds 1, 2 and 3.

| variant | round 10 | 20 | 40 | 60 | rounds to the target |
| --- | --- | --- | --- | --- | --- |
| 8%, the default | 20, 21, 5 | 78, 78, 70 | 89, 87, 80 | 89, 88, 85 | not reached on any |
| 25% | 41, 42, 30 | 87, 84, 69 | 91, 81, 72 | 90, 87, 81 | 55, not reached, not reached |
| `encoder.privacy=off` | 77, 82, 69 | 97, 98, 94 | 102, 89, 88 | 101, 92, 84 | 13, 55, not reached |

Faster spending recovers a third of the loss at round 10, but is behind on two seeds at round 40. No attack was run on it.

Without any noise, two seeds pass the target and then fall below it. So masked sums alone cannot hold the target from round 20,
and the step schedule must change first. The likely cause is the served average, which slows with the step count while labels
still arrive. Noise costs 19 to 24% of the gap at round 20, so masks may still be needed afterwards.
