# A section that the encoders hold

**Shared encoders learn to output the beam harmonics in fixed coordinates. That adds 1.4 to 1.9 points, or 5 to 6% of the gap, to the 12,000-node city at round 30.**
It costs no bytes, and the sections that nodes send are computed as before. All figures are from lockstep runs, without a network.

## Problem

With [the cohort](cohort-rule.md), what remains of the gap is mostly at outer nodes with 16 to 36 labels. A section from neighbours gains
[5 to 9 points](sheaf-sections.md) on such beam heads. But it needs three sites with 40 labels within 12 hops, and the outer areas have none.
It also spreads one hop a round and renews 4% a round, while the encoders below it change in every step.

An earlier model put an area's noiseless mean head at 3.6% of the gap. The older ceilings showed more: the whole fleet's mean beam head, shifted to fit,
gains 7.7 points, and that of two hops 9.3. So one section for the whole fleet has most of the gain, and the log already reaches everybody.

## Design

The section is a constant: the last 14 coordinates are the 7 harmonics. A second term in the local loss is the error of that section under the node's best phases,
with one set of phases for all its sensors. No phase is prescribed; they emerge in training. A served head is pulled toward the section after a fit of the phases,
an amplitude and a warp. The references train and fit as before, so `central` has no such prior. A `central` with it was not trained, and would be higher.

## Options

A quarter of `city-12000-streams` with 50 members, seed 1, 20 steps in 30 rounds. Equal runs differ by about 0.3 points. All but the last three rows have the longer local steps.

| training | points | beam | blockage |
| --- | --- | --- | --- |
| no section | 80.3 | 82.7 | 79.0 |
| the section as the prior mean of the leave-one-out ridge | 81.9 | 85.6 | 79.1 |
| that and a separate term | 81.7 | 86.0 | 78.3 |
| a separate term alone | 81.9 | 86.1 | 78.6 |
| that, with a fixed section for blockage too | 81.3 | 85.5 | 78.1 |
| a separate term, and the warp and larger penalty in the heads | 82.35 | 86.5 | 79.1 |
| that, with the warp in training too | 82.3 | 86.7 | 78.8 |
| usual steps: no section | 79.8 | 82.4 | 78.5 |
| usual steps: a term of weight 0.5, two runs | 81.7, 82.1 | 86.2, 86.6 | 78.0, 78.5 |
| **usual steps: weight 0.2** | **82.05** | **86.7** | **78.3** |

The separate term leaves the uncoupled head as good as before (83.3 against 83.2); the prior inside the ridge lowers it to 82.1. Each part of the head, on one trained encoder:

| beam head | all nodes | under 36 labels |
| --- | --- | --- |
| uncoupled | 83.3 | 79.0 |
| the section with fitted phases | 86.1 | 83.1 |
| and four times the penalty | 86.3 | 83.4 |
| phases, eight times the penalty and one linear step of the warp, without the held-out weight | 87.4 | 84.9 |
| uncoupled with 300 labels | 90.9 | 90.5 |

A second step of the warp, or a finer one, added at most 0.1. The held-out weight costs 0.2 to 0.3, and stays as the guard against a useless section.

## Results

Rows of seed 1 ran an earlier form of the head's pull, without the gate below. The cities have 20 steps, and lose 20% of their sums. Seed 1 tuned, and seed 2 was inspected afterwards. The loss had the weight 0.5 in the rows with *.

| fleet | seed | without | with |
| --- | --- | --- | --- |
| `city-12000-streams` at round 30* | 1 | 82.0 | 83.9 |
| | 2 | 79.9 | 81.3 |
| | 3 | 82.9 | 84.4 |
| `label-stream` at round 30 | 1*, 2 | 76.9, 77.2 | 78.9, 78.8 |
| `district` at rounds 8 and 14 | 1* | 78.3, 81.6 | 80.9, 83.2 |
| real camera, top-1 at round 30 | 1*, 2, 3 | 57.6, 56.3, 58.6 | 58.9, 58.1, 57.8 |
| ray-traced lidar, top-1 at round 30 | 1*, 2 | 50.7, 48.4 | 50.4, 51.3 |
| `deepsense-sites`, top-1 at round 30 | 1*, 2 | 50.3, 50.5 | 50.3, 50.0 |

"Without" is `sheaf.mode=off` in the city, where scored nodes have no neighbours. In the small fleets both sides have the neighbours' sections.
On the lidar grid and on `deepsense-sites` the section explains too little to be used by a head, so any change there comes from the loss.

## What failed

- **Wrong guess: that a useless section is harmless, given the held-out weight.** On encoders without it, the error of 20-label heads rose by 12%. It is now used only where it explains
  about half of what the node's own head does. That ratio is 0.17 to 0.35 without the loss, 0.84 to 0.98 with it, and 0.75 to 0.86 on the real camera.
- **A first version changed the contributions,** since its penalty depended on all of a node's rows. The test of one new label caught it. The new pull is now only served.
- **Sites with unrelated heads contest the coordinates.** With two such sites, a linear probe of their encoder fell from 86.8 to 72.5 at a weight of 0.5; their served heads fell by at most 1.5.
  A weight that follows the section's fit gave 80 to 82, and the constant 0.15 gave 84.2. The constant 0.2 was taken.
  At 0.5, two more tests of such sites failed, and in one a small holder still answered from deleted labels (56% against a limit of 28). Both pass at 0.2; why that one depends on the weight was not traced.
- **A lower minimum for contributions.** On 40-node patches of the outer areas (seed 2, ten rounds on fixed encoders), beam heads score 78.5 with the minimum of 40 labels, 78.4 with 32,
  78.8 with 24 and 78.7 with 16. Without any noise, 24 gives 79.8. That does not pay for the risk, so the minimum stays.
- **Blockage.** The centre's mean head as a prior gains 0.3 to 0.5 points, even without noise. What a node lacks is its own obstacle, which [may not be shared](sheaf-privacy.md).

## Privacy

The encoder shows the common head up to its phases, which any link's section already did. The attacks on updates now model the new term.
[The cohort's entry](cohort-rule.md#privacy) has their results. The attack on sections of 40 rows gains 0.044 on radar and 0.026 on the camera (seeds 101 and 102, 500 iterations; the limit is 0.1).
`benchmarks/sheaf_ablation.py privacy`, which rebuilds heads, was not rerun.

## Next

- On seed 2 the southern beam heads score 68, against 85.5 with 300 labels. Their antennas stand 2.8 m from where the centre's do, and the encoder has seen only the centre. A warp cannot move the blocked bearings.
- A hard choice between rotation and reflection, and a penalty factor of always 8, each gained 0.2 on beams there. Neither was tested on drives.
- Run the ray-traced city, and a fleet that is upgraded in mid-training.
