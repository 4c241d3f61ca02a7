# Heads, and the loss that trains the encoders

## Problem

Most nodes have 10 to 200 labels. A round may cost about 20 ms, a head must recover in one round when the encoders jump
after a heal, and the encoder updates of all nodes are averaged, so they must be coherent from the first round.

## Decision

A head is a ridge regression on the fused embedding, solved in closed form every round. The encoders descend the
leave-one-out error of that regression, differentiated through the solve.

- There is no head optimizer, learning rate or state, so one round refits a head completely.
- The loss does not change if the beams are renumbered or the embedding is rotated. Gradients therefore add up across
  nodes with no common initial head, and no public head exists that could stand in for a private one.
- A head is linear and its loss is quadratic, so the sheaf can solve its coupled problem exactly.

We did not build heads trained by gradient descent, so there is no figure for them.

## Measurements

All figures are points of a central trainer on 100 simulated nodes in two areas, with 0.1M parameters, 10 to 200 labels
on 96 nodes and 1,000 to 3,000 on four, after 600 AdamW steps, on seed 0. Differences under 0.5 are noise. Each row
changes one thing from the row that starts its block.

| change | points | note |
| --- | --- | --- |
| **first draft**: sine output features, softmax loss, ridge 0.3, rate 0.003 | 75.2 | |
| rate 0.01 | 76.4 | |
| rate 0.01 and ten times the weight decay | 76.9 | 14,000 labels overfit 0.1M parameters |
| squared error instead of softmax and logistic losses | 75.5 | |
| no sine | 75.1 | |
| GELU | 75.7 | |
| smaller initial output layer (gain 0.4) | 75.9 | kept |
| input noise of half a standard deviation | 73.3 | camera +4, position -27 |
| hidden dropout 0.15 | 74.9 | |
| orthogonalised updates (Muon), rate 0.01 | 75.3 | against 76.4 for Adam |
| **second block**: rate 0.015, no sine, ridge 0.2, softmax loss | 79.0 | under 50 labels: 71 |
| squared error | 78.9 | kept: it has no temperature |
| a quarter of the embedding mostly for blockage, the rest mostly for beams | 80.7 | under 50 labels: 75 |
| **third block**: squared error and that division | 81.3 | |
| softmax loss | 80.9 | |
| an eighth, or 42%, for blockage | 80.6, 81.1 | |
| no overlap between the tasks' features | 81.1 | |
| ridge 0.08, 0.4 | 81.4, 80.8 | 0.1 kept |
| alignment weight 0.1, 1 (from 0.3) | 81.2, 80.5 | 0.2 kept |
| modality dropout 0.5 (from 0.25) | 81.6 | 0.4 kept |
| fusion fixed at equal weights | 80.7 | attention gains 0.6 |
| blockage threshold 0.28, 0.42 (from 0.35) | 80.7, 81.0 | 0.37 kept |
| sine output features | 79.5 | |
| 100 steps | 78.3 | |
| 1M parameters, 300 steps | 81.7 | |

## Wrong guesses

- **Sine features.** They should have given a linear head a smooth kernel from the start. They were neutral at first
  and cost 1.8 points once the rest was tuned.
- **Softmax for beams.** It matches the score better on paper. It was never ahead by more than noise, and it is fragile:
  a logit scale of 16 instead of 8 lost 5 points, and an unsharpened target lost 9.
- **One set of features for both tasks.** Beams need many narrow bumps over the bearing, and blockage a few broad
  directions. Under one isotropic penalty, each task's features are noise for the other's head. Scaling them per task
  was the largest gain of any change to the model.

## Limits

- The leave-one-out score is optimistic, because the encoder has trained on the same rows. A lone camera node with 145
  labels reported 99 and scored 49 on fresh samples. It is a liveness signal, not an accuracy estimate.
- A head cannot pick a beam near which it has no label. Only the sheaf can supply that.
