# Local steps and the outer optimizer

## Problem

The fleet gets one low-rank step per round and must close 90% of the gap to a central trainer in as few rounds as
possible. It then trains for ever, through partitions, with some nodes' labels random, and holders that lag by a few
entries must still agree with the rest to 0.05. The first version, a plain mean with Nesterov momentum, scored 71.7 at
round 60 on a draft of the model, where a well-scaled orthonormalised step scored 74.0.

## Decision

- A holder takes 10 gradient steps of fixed norm, and 5 from entry 50 on. Its delta is weighted by the root of its label
  count, up to 32, times a reliability that comes from its heads' held-out error.
- The sequencer gives each side of each matrix's step nearly equal singular values, and a size that grows slowly with
  the fleet's weight and with the matrix.
- The rate is 1 for 8 entries, falls as `index^-0.7` to 0.1, and is scaled by the entry's share of the usual weight.
- Replicas apply momentum of 0.7 and a weight decay that the entry names, and serve a moving average.
- A snapshot holds only the served weights, at 3 to 5 bits each. Training restarts from them, without momentum.

## Result

`sheafmesh simulate`, 0.1M parameters, 32,000 bytes per round, sheaf on, before and after the retuning and the 2-bit factors
of `factor-codec.md`, with nothing else changed:

| | round 10 | 20 | 25 | 30 | 40 |
| --- | --- | --- | --- | --- | --- |
| `city-1000`, seed 0, first design | 75.1 | 82.7 | 84.2 | 85.3 | 86.5 |
| `city-1000`, seed 0, retuned | 79.5 | 84.9 | 86.0 | 86.6 | 87.3 |
| `district`, seeds 0 and 1, first design | 74.4 | 81.0 | 82.2 | 83.0 | 84.2 |
| `district`, seeds 0 and 1, retuned | 77.8 | 82.2 | 83.4 | 84.0 | 84.9 |

That is about 1.4 times fewer rounds at 1,000 nodes and 1.25 at 100. All other figures here are mean points from the
lockstep model, without the sheaf, under the conditions in `factor-codec.md`. Those that are not marked as final or sampled
are from the first design.

## Removing one thing

`district`, seeds 0 and 1: `python benchmarks/lockstep.py scenarios/district.toml --seed N --constant ...`.

| | round 10 | 20 | 30 | 40 |
| --- | --- | --- | --- | --- |
| **final** | **78.0** | **80.9** | **82.1** | **83.0** |
| momentum of 0.9 with a step of 0.2 | 77.0 | 80.6 | 81.9 | 82.8 |
| no weight decay | 77.7 | 80.8 | 81.7 | 82.5 |
| one step size for all matrices | 77.8 | 80.9 | 82.1 | 83.0 |
| **first design** | **75.9** | **79.9** | **81.7** | **82.6** |
| one local step | 69.2 | 75.4 | 78.2 | 79.8 |
| no momentum, three times the step | 75.8 | 79.5 | 81.2 | 82.2 |
| singular values not flattened, only scaled | 75.9 | 79.7 | 81.6 | 82.5 |
| no schedule | 76.1 | 80.3 | 82.0 | 82.8 |

Local steps matter most. Flattening fully and not by half gained 1.4 points with one local step, on the draft model;
with ten steps it is within noise. The schedule costs a little accuracy and stays for agreement: without it one entry moved the served
outputs by 0.048 at round 40, against 0.025.

The step by matrix size gains nothing on `district`, 0.4 at round 20 on the sampled city and 0.5 at round 70 at 5M. Twelve
nodes scored 0.7 to 1.4 more at round 150 with a step of 0.4 than of 0.6, and the sampled city prefers 0.6, so the step grows
with the weight. Larger steps overfit small models: 16 nodes with 6,000 parameters scored 70.3 at round 80 with a decay of
0.04 and 72.2 with 0.07, and with the example CNN 74.6 and (at 0.08) 75.8.

Shrinking the first two layers' initial weights gained 0.4 points at round 20 on the sampled city, a local step norm of 1
gained 0.3, and an alignment weight of 0.02 gained 0.3. Larger outer steps give most of the first, and all three would
change the rivals and the references too, so we left local training as it was.

## Local steps

We first guessed that more steps would not pay, because on the draft model 4 steps gained 0.5 points over 1. On the
calibrated model, at round 40:

| change | points |
| --- | --- |
| 4 / 8 / 16 steps | 80.8 / 81.5 / 81.9 |
| 16 steps on the four data-rich nodes only | 81.1 |
| 8 steps of at most 128 / 256 / 512 rows | 80.9 / 81.1 / 81.5 |
| 8 steps, training ridge 0.3 in place of 0.1 | 82.2 |
| 8 steps, alignment weight 0.05 / 0.2 / 0.6 | 81.9 / 81.5 / 80.9 |
| 8 steps with local momentum | 81.5 |
| 4 / 8 steps preconditioned by each layer's input covariance, at 1.7 times the CPU | 81.1 / 81.6 |
| 8 steps, weights capped at 16 | 81.4 |

Six steps of negligible length scored 79.2 where six real ones scored 80.9, so the gain is from curvature and not from
averaging out dropout. Splitting a rich node's rows into sets of 128, to resemble a poor node, lost 0.2. We took an
alignment weight of 0.1, not 0.05, because the sheaf relies on aligned sensors. The ridge and the alignment are in the
objective that the central reference also uses, and raised it by 0.6.

Ten steps under autograd would have cost 50 ms. Most of that was operator dispatch, so the objective's gradient and the
built-in MLP's are now derived by hand in NumPy. A round of 4 steps fell from 22 ms to 6, and 10 steps take 11 to 15 ms on
average; a node with four sensors and thousands of labels takes several times that. At 5M the mean is 0.4 s.

Late in training fewer steps suffice. From round 40 on, 10, 5 and 3 steps scored 85.8, 85.5 and 85.5 at round 150 on the
sampled city, and 10 and 4 steps 84.0 and 83.9 on `district`. From the start, 5 steps cost 0.7 at round 20. The steps are
three quarters of a training round, whose profile is flat: a Cholesky solve in place of the inverse would save 3%.

## The served average

The figures are one entry's change to the outputs of the camera and position encoders, over their spread.

| fleet | trained weights | served average | points gained |
| --- | --- | --- | --- |
| `district`, round 40 | 0.07 to 0.10 | 0.025 to 0.035 | 0.6 at round 10, none at 40 |
| 12 nodes, round 150 | 0.07 to 0.11 | 0.012 to 0.017 | 0.3 to 0.6 |

The second row averaged over about 25 entries. The first design averaged over 7, and its worst encoder moved by 0.028 in
rounds 40 to 60 of `district`; on 12 nodes by 0.04 then, and by 0.025 to 0.03 after round 100. The final one takes larger
steps and averages over 8; on the sampled city its worst encoder moves by 0.026 at round 60 and 0.014 at round 150.

Higher momentum with a smaller step reached only 0.05 to 0.06, which is the threshold itself.

## Snapshots

| `district`, round 50 | points |
| --- | --- |
| none | 81.5 |
| every 25 entries, at 5.5 bits / 4.4 bits | 81.6 / 81.4 |
| every 5 entries | 80.8 |
| every 25 / every 5, with three steps of momentum folded into the weights | 80.8 / 76.8 |

Folding in the momentum was the plan, and it overshoots. Dropping it is free.

These snapshots held the trained weights, so the served outputs jumped by 0.16 to 0.26 at each. A snapshot now holds the
served weights, and they jump by 0.05 to 0.07. That costs nothing at one snapshot in 16 or 64 entries, and 0.1 to 0.4
points at one in 8.

Rounding the first layer moves the outputs least, although it holds most of the bytes, so the step grows with the matrix:

| four snapshots of `district`, round 30 | kB | outputs move by |
| --- | --- | --- |
| one relative step | 62 | 0.03 to 0.06 |
| **step by matrix size** | 49 | 0.05 to 0.06 |
| a similar rule, relative to the decayed initial weights | 50 | 0.04 |
| that, with a low-rank part coded first | 47 | 0.04 |

The last two need the initial weights in the decoder and a reproducible SVD, for a tenth of the bytes. At 5M the same rule
takes 3.1 MB to 1.8 and the outputs' movement from 0.02 to 0.07; there, coding relative to the initial weights would save about
1.2 bits more per weight.

## Fleet size, partitions and long runs

- Weight decay grows as the fleet's weight falls. On 12 nodes, tripling it gained 0.8 points at round 80, and going from
  2.8 to 4.7 times `district`'s lost 0.9 to 1.6.
  At 5M parameters an entry is too small to restore what decay removes: doubling the decay and the
  length of the schedule cost 1.5 points at round 150. So it also falls with the values per parameter.
- Ten nodes cut off from `district` at round 40 scored 82.4 then and 82.0 after 60 rounds. With the step scaled by only
  the root of their weight they lost 0.6 to 1.2.
- Two halves that trained apart for rounds 0 to 60, and then took the radar encoder from one and the rest from the other,
  fell from 80.0 to 79.0 and were at 80.7 five rounds later. A split from round 30 to 60 lost 1.1 and had recovered all but 0.2.
- With no new samples, `district` scored 81.1, 81.9 and 82.2 at rounds 100, 200 and 400. Twelve nodes scored 75.4, 76.0,
  76.2 and 74.7 at rounds 150, 500, 1,000 and 2,000.
- A node alone scores 41.8 with 20 labels and 63.3 with 60 at round 150. The `local` reference, which picks its checkpoint
  on fresh labels, scores 44.8 and 66.4. With 200 or 1,500 labels the node is 1 point above it. A third of the step size
  recovers 0.4 and 1.7; we kept the size that suits fleets.

## The score's drop after a heal

In `heal-single-bridge` the harbour's branch loses, and its nodes may drop by at most 2 points. Simulated, the harbour's drop:

| | seed 0 | 1 | 101, 102, 103 |
| --- | --- | --- | --- |
| first design | 2.2 | 2.0 | |
| final | 1.6 | 2.9 | 0.5, 0, 0.3 |
| a decay of 0.03 | | 2.2 | |
| entries with under 70% of the usual weight step a tenth as far | 1.4 | 2.3 | |

We first blamed the retuning, but the drop depends mostly on the seed. In lockstep, over a cut of 45 rounds, the harbour
gains 0.5 on its own branch and loses 1.7 on the winner's, which no longer sees its data. Halving the decay or shortening the
steps by a third changes that by 0.4 at most. Nearly stopping the winner halves the loss, but would also slow a fleet that has
lost nodes for good, and mute the poorer districts that a moving sequencer visits; we did not keep it. The weighted mean of
the two branches' weights scores within 0.7 of the harbour's own branch there, and within 0.3 of the winner's in the centre.
That is the next thing to build: it needs the losing branch's snapshot to reach the winner's holders.

## Random labels

With random labels on 5 nodes of `district`, one of them data-rich, the rest scored 82.5 at round 40, and 81.9 with
reliability off. The clean fleet, whose mean also covers those five, scored 82.6. Reliability costs a clean fleet nothing:
81.0 against 80.8. After the retuning, `bad-labels` scores 86.9 and 86.4 in the simulator where `district` scores 87.1 and 87.0.

## 5M parameters

`large-model` at 4,900 bytes has ranks of 3 to 5. From 85.5 at round 70, 2-bit factors gained 0.5, error feedback 0.7 and 8
local steps in place of 4 gained 0.9. Together, with 10 steps, they score 84.9, 86.9 and 87.8 at rounds 20, 40 and 70.
Three times the bytes gained 1.7. A larger step, a longer schedule and shrinking the initial weights gained nothing.
The retuning gained 1.0 at rounds 10 and 20, and nothing at 40 and 70 (one seed).
