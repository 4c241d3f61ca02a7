# Release 0.5.0 on many machines

## Questions

1. Do 1,000 real nodes with 5M parameters reach the target by round 30, and heal to the end after a partition and a power loss?
2. Do 12,000 do so while their labels arrive?

One machine cannot answer either. The first needs over 220 GiB, and the second about 700 GiB and 300 cores. The [protocol simulator](round.md)
has no training, so it gives no accuracy. We run the first on 25 machines with 8 cores, which its memory requires, and one more trains the references.
Its costs then size the second.

## The first run of 1,000

At 5c5fd2d4, seed 501, it missed the target: 69.0, 75.2, 80.4 and 81.7 points at rounds 5, 10, 20 and 25, where the target is about 84.7.
It did not answer the question of the heal, because of a fault of the testbed. Each machine's one scorer replayed every node's whole log in every round, fell behind
from round 28, and then read later checkpoints than were due. It now applies each entry once, and large models get more scorers.

We suspected the optimizer, but `benchmarks/lockstep.py` gave the same curve as release 0.4.0. The cause was the new round, which shrank entries until the sums
were punctual. Nodes used 16% of their budget. `large-model-district` in lockstep, seed 1:

| factor bytes | lost contributions | points at rounds 5 and 10 |
| --- | --- | --- |
| 1,095 | 15% | 65.2, 71.7 |
| 2,970 | 15% | 72.3, 78.4 |
| 5,000 | 15% | 75.4, 79.7; release 0.4.0 has 75.5, 80.0 |
| 8,200 | 50% | 74.6, 79.3 |

So rank is worth more than punctuality, and the fraction of contributions on time was the wrong figure to tune. After the heal, all four logs also changed their sequencer
every 5 rounds. We repeat the run with both fixed, beside the second question on 80 machines, which leaves each about twice the mean load in cores.
