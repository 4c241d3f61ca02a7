# What the serving delay costs a label stream

**The delay costs `label-stream` about 0.5 points, or 2.5% of its gap, and no change that keeps the fourth promise recovered most of that.** A fleet that stays near 90% of the gap then needs far more rounds to hold it.
[Scheduled activation](scheduled-activation.md) has the design, and the ratio of 1.06 with earlier learning.

## Five fresh seeds

Simulated at 28a1ee76 for 70 of the scenario's 120 rounds. Seed 8602 was repeated at 2078cd69 for all of them, with the same scores up to round 70. Scores after round 30 are five rounds apart.
The references are the product's and the lossless ones, at rounds 19, 40, 70 and 120, without the plain trainers. The run without a delay sets `max_delay_rounds` to 0 in `activation.py`.

| seed | 8601 | 8602 | 8603 | 8604 | 8605 | mean |
| --- | --- | --- | --- | --- | --- | --- |
| Rounds to the target | 27 | 80 | 35 | 21 | 26 | 37.8 |
| The same code without a delay | 27 | 35 | 35 | 21 | 26 | 28.8 |
| Gap closed at round 30, with the delay | 93% | 85% | 87% | 101% | 97% | |
| Points that the delay costs in rounds 35 to 70 | 0.2 | 0.6 | 0.8 | 0.6 | 0.3 | 0.5 |

The ratio is 1.31, against a target of 1.15. Seed 8602 reaches 90% in round 40, and has 88 to 89% in rounds 65 to 75, where it has 92% without a delay. Runs that end in round 60 would give 1.03, so the other seeds' later rounds could raise the ratio too.
Three of the five meet the target of 30 rounds. The other two miss it without a delay as well.

## The cause

Under a stream, the references rise by 0.1 to 0.3 points a round, and the served encoders are up to 13 rounds old. While the delay grows, they advance by one entry in two rounds.
At round 30 they are up to two entries behind.

Heads are not late: each job fits them to the encoders that it serves, on all rows. The stepped weights start from the newest entry, but the rate of their average follows the movement of the served one. That explains only a small part.

## Attempts that failed

Each is the mean gain in rounds 30 to 50.

| change | points | seeds | verdict |
| --- | --- | --- | --- |
| The rate follows the newest entry's movement, in place of the served one's | 0.06 and 0.33, of a cost of 0.48 and 0.86 | 8101, 8102 | It took seed 8102 from 45 rounds to 24, by lifting round 40 from 89 to 92%. By reading, a frozen model would then see a movement that never ends. |
| That, and the stepped weights have at least three quarters of the encoders' share | 0.2 less than the row above | The same | Worse. |
| The rate follows the greater of both movements | 0.06, 0.18, 0.12, -0.05 and 0.15 | 8601 to 8605 | Not kept: up to round 50 it changed no seed's rounds, and a catch-up could replace more of the average. |

A later or slower growth of the delay was not tried. It would weaken the promise, and seed 8602 falls back long after the delay is full.

## What stands in the way

Without a delay, seed 8602 closes only 92% in those rounds. So the ratio needs better learning under a stream, or a shorter delay where the links allow one.
