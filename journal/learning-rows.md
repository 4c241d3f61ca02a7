# The main job's other rows

**Two defects around position were found and fixed, and about 30 changes of the optimizer and the loss gained nothing.** With 0.1M parameters and 85 counted members a step, lockstep closes 93 and 87% of the gap, against [earlier references](cohort-rule.md#lockstep-with-the-products-code).
The three cities with few or unrepresentative labels close 72 to 75%, against a target of 80%. [Folding](folding.md) has the earlier figures.

## Method

    python -m benchmarks.city_lockstep SCENARIO --seed 3 --step-count 21 --lost-fraction 0.55
    python -m benchmarks.city_lockstep SCENARIO --seed 3 --references

Each takes about 5 to 10 minutes on one core. Options were screened with a throwaway script, which replays one sensor's recorded cohort through the product's loss, noise, codec and outer optimizer in 12 s.
Its equal runs differ by 0.25 points, so single runs misled: a section with fixed phases seemed to gain 0.5, and gains 0.03.
The screening figures below are regressions on random combinations of the options, on the city of seed 1. 0.3 points are 1% of the gap.

## Position's first layer

The sequencer removes the *core* of each factor, the part that lies in both sides of the basis, so that the next basis finds new directions.
At 0.1M, the basis of position's first layer spans 10 of its 13 columns, so that discarded most of the update. At 5M the layer is sent whole, which hid it.

| change, by itself | points on position | taken |
| --- | --- | --- |
| Each side of that layer keeps half of the core | 1.3 ± 0.2 | yes |
| Its step is 1.6 times as long, as it was already while folded | 0.8 ± 0.2 | yes |
| The layer is sent whole | about 0.6 more than half of the core | No: stored logs need the table of shapes. |
| The other layers keep half of their cores too | -0.55 ± 0.15 | no |
| Twice the local steps | 1.3 with the defect, and -0.1 without | no |
| Singular values to the power 0.6, not 0.3 | -0.1 to 0.6 in six regressions | no |

In the whole city, the nodes with only position rose from 77.8 to 79.4 on seed 1, and from 78.9 to 80.9 on seed 2, which chose nothing. The fleet rose from 83.9 to 84.2, and from 81.6 to 82.0.
Only the sequencer changed, so the updates and their privacy are as before. In lockstep, `label-stream` moved by under 0.1 points in the mean of three seeds.

## Position holders served `local`

No holder may contribute positions before it has 64 readings. Until then that log has no evidence, so every holder replaced it by `local`, unless its few held-out rows proved the shared model better.
That model's own position encoder memorises its rows, and its heads lack the encoder section. Lockstep has no `local`, and never showed this.

The table has single nodes with the real learner, on the final encoders of the city without label-rich nodes (seed 2), without the mixture's earlier models.

| nodes | count | shared model | served before |
| --- | --- | --- | --- |
| position and another sensor | 79 | 78.7 | 70.0 |
| only position | 12 | 60.4 | 54.0 |

Those are 53% of the city, until about round 14, or throughout without label-rich nodes. In a log of over 200 holders, a node with under 150 samples now keeps the shared model for a reading of few values.
27 such nodes then served that model's 79.2 points. The same rule in small fleets gained `label-stream` 1 to 2 points in rounds 10 to 12 and nothing later, and cost a ring of four up to 0.8, so they are unchanged.

## What the grids gain

Radar, camera and lidar at 0.1M; standard errors are 0.04 to 0.09.

| change | points | without label-rich nodes (± 0.12) |
| --- | --- | --- |
| The first layer's update keeps the lower half of the cosine basis; or one value for two adjacent inputs | 0.55 | 0.5 |
| The same filter without the higher ranks that it allows | 0.1 | |
| The encoder section's loss at 0.45 or 0.6, not 0.2 | 0.1 | 0.2 |
| Local steps scaled by 0.3 or 0.4 outside the entry's basis | 0.1 | 0.3 |
| A weight decay of about 0.04, not 0.07 | -0.1 | 0.45 |
| Serving halfway between the average and the trained weights | 0.1, and -0.8 on position | 0.4 |
| Twice the entry's bytes; 200 counted members; no privacy noise (one run each, so ± 0.35) | 1.1; 0.6; 0.4 | |

These gained at most 0.13 or lost: one shift or a warp for the section's harmonics, a robust or harmonic-weighted loss, half the initial weights, other ridges, step sizes, step counts and norms,
a longer error feedback, weights by labels, other ranks for each layer, 1.5 bits a value, and keeping part of the core. Single runs of a cross-entropy loss and of a section for blockage gained nothing either.

**So bytes are the only lever that remains at 0.1M.** Folding adjacent inputs was not built. It needs evidence that they are correlated, and a similar filter [cost the real camera 8.5 points](stream-privacy.md#the-filter-on-real-readings).

Heads, on fixed radar encoders:

| change | gain on its task | verdict |
| --- | --- | --- |
| Beam: a robust fit of the shift and the warp, or a kernel on the harmonics | at most 0.2 | Too small. |
| Blockage: a threshold of 0.4 | 1.4 | Not taken. `central` has the same head, and weak heads need the lower one. |
| That, and the centre's mean head as a prior | 0.45 more | Heads may not leave their nodes. |
| That, and a posterior over one obstacle's bearing, read from the harmonics | nothing more | The centre's own obstacle is in its mean head. |

## The rows

Lockstep with 0.1M parameters, 21 steps and 55% of the sums lost; seed 3, one run each. The last column omits the rule that positions need 64 readings, which is unsafe, and shows what it costs.

| city | mesh | `local` | `central` | gap closed | without the rule |
| --- | --- | --- | --- | --- | --- |
| No label-rich nodes | 79.7 | 56.7 | 87.6 | 75% | 79% |
| Rich nodes in the north, with blockage only | 79.1 | 57.0 | 87.9 | 72% | 77% |
| The same with beams only | 80.6 | 57.4 | 88.2 | 75% | not run |

Rich nodes with one task cost the other task 3 to 5 points against having none. Position's encoder learns only their task, since nobody else has 64 readings.

| row | run | result |
| --- | --- | --- |
| An archive, 12,000 nodes | Lockstep, seed 2, with 0.75 steps a round; `local` 60.6 and `central` 86.4 | 73, 86 and 91% after 6, 9 and 12 steps, which are rounds 8, 12 and 15. A network's latency comes on top. |
| An archive, 500 nodes in corridors | Simulated, seed 8501; 61.5 and 86.5 | 89% in round 12 and 94% in round 15 |
| Jobs of 2 s, 500 such nodes with arriving labels | Simulated, seed 8201, without references | 77.4 points at round 30, against 77.6. No violation. |
| `label-stream` | Simulated at 6a88a6c4 for 45 rounds, seeds 8101 to 8103 | 90% holds from rounds 35, 45 and 23; round 30 has 87, 91 and 108%. |

`label-stream` stays within a point of its target for 20 rounds, so its round count is unstable. At dfbaea23, seeds 8101 and 8102 took 26 and 22 rounds, with 1.0 and 0.5 points more at round 30.
Without the change to position's first layer, those three seeds and 8104 score 0.4 points more at round 30, and the same in rounds 20, 40 and 45. Single runs differ by up to 1.3, so that is not conclusive.

Simulated, against 139a2c3a on the same two fresh seeds. The cells are differences in points.

| fleet | round 10 | round 15 | last round |
| --- | --- | --- | --- |
| `district`, 20 rounds | 1.0, -0.2 | 0.2, 0.1 | 0.3, 0.4 |
| Real cameras, 25 | 1.2, 0.5 | 0.6, 0.3 | 0.7, 0.1 |
| Ray-traced lidar, 25 | -1.0, -0.4 | -1.1, -0.2 | 0.1, 0.9 |
| `deepsense-sites`, 30 | -0.6, -0.7 | -0.1, 0.1 | 0.7, 0.2 |

## Next

1. The cohort counts at most 100 labels of a holder, so it hardly prefers an archive's rooftops. With only those as members, radar gained 1.0 points after 12 steps, and position nothing (one run each).
2. A node with an untrained position encoder gains 1.2 points by leaving that sensor out. A rate of its fusion's biases that is 8 times as high gains 0.2 to 0.4 in the three cities above.
3. A sampled cohort of small members has a low weight, so it gets a small fleet's weight decay and slow average. Both should follow the log's stored labels.
4. Blockage's threshold should follow the head's strength, in the references too.
