# A node's score dips while labels keep arriving

- State: open: While beam indices keep arriving, a node's score can dip by 2 to 7 points for tens of rounds without a fault.
- Rank: 2
- Promises: P63
- Found by: [the audit](audit.md), check `node_regression`
- Tests: none

## How it showed

Seven real processes receive 3 to 10 beam indices a round each. The node with only a camera fell from 95.1 to 88.6 over 40 rounds and recovered, on an overloaded machine.
Two other runs had dips of 2.4 and about 3.

## Cause

New labels keep the shared encoder moving. That node serves only its linear head, whose top-1 accuracy varies by several points with the encoder. Four simulated nodes with the audit's samples
show the same once their kernel heads are turned off. Probably the head loses one of the 32 beams at a time, which costs 3 points and little squared error. That was not confirmed.

## Attempts that failed

These are the largest losses of those simulations in 90 rounds, by the audit's rule.

| | seed 501 | seed 503 |
| --- | --- | --- |
| The linear head | 3.6 | 3.2 |
| A new snapshot whenever rows arrive and no slot is left | 3.4 | 4.0 |
| The kernel heads always have all of the weight | 1.9 | 2.1 |

Stacking compares squared errors, and gave the snapshot no weight in the deepest dips. The kernel heads halve the loss and do not remove it. They make a saved model four times as large,
and need a second pass through the encoders in each prediction. Neither was kept.

## Next steps

Weigh the kernel heads and the slots by their picks where the labels are classes, or average the served encoder over more entries.

## A related finding

In another audit, two nodes stayed 2 to 2.8 points lower for over 80 rounds after wrong labels were deleted. On the one that we read, a snapshot of round 16 had had all of the beam weight, and left when those labels arrived.
The held-out rows gave the next snapshot all of the weight too, so the retrained encoders were no better. A rollout and a wipe followed. It was not reproduced.
