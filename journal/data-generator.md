# The synthetic city

## Problem

The mesh is judged by the share of the gap between `local` and `central` that it closes, so the data must have a gap
that comes from something real. Three conditions were fixed before any tuning of the mesh:

1. Every sensor alone is informative for both tasks.
2. Blockage is not trivial: no constant answer scores well.
3. A tuned `central` beats a tuned `local` by at least 10 points on `district`.

## Design

The scene is geometric (`docs/testing/testbed-data.md`). What can be shared and what cannot follows from the physics:

- Reading vehicle positions from a noisy sensor is the same everywhere and needs many labels. That is the encoder.
- Antenna yaw, antenna offset, beam ordering and a fixed obstacle differ by site, and no sensor sees them. That is the
  head.

| choice | alternative | reason |
| --- | --- | --- |
| 8 antenna elements, 32 beams | 16 elements | About 2.3 beams are within 1 dB, as with the 4x oversampled codebook of DeepSense 6G. With 16, the score would be close to top-1. |
| A fixed obstacle per site | Trucks only | Blockage then depends on the site, and on the user's bearing, which beam labels teach. |
| Lidar with one plane per lane | One plane | With one, a truck hides the car exactly when it matters. |
| Small models average adjacent inputs | Coarser rendering | One sample format serves every model size. |

These four were reasoned, not measured against their alternatives. The first draft met all three conditions, and its
constants were never changed. All later gains came from the model (`journal/head-fitting.md`).

## Calibration

`python benchmarks/calibration.py scenarios/district.toml 101 102 103` trains both references on 100 simulated nodes
with 0.1M parameters. Each cell is `local` / `central`.

| nodes | points | beam | blockage |
| --- | --- | --- | --- |
| all | 63.7 / 87.0 | 64.0 / 88.5 | 64.5 / 85.8 |
| under 50 labels | 53.8 / 84.5 | 50.0 / 84.8 | 57.8 / 84.4 |
| over 500 labels | 90.8 / 92.5 | 93.9 / 95.7 | 87.7 / 89.4 |
| lidar only | 64.0 / 85.3 | 69.5 / 89.5 | 61.7 / 83.3 |
| radar only | 55.9 / 86.1 | 55.0 / 86.6 | 56.0 / 85.7 |
| position only | 59.2 / 80.5 | 53.2 / 78.1 | 63.5 / 82.0 |
| a constant answer | | 16.6 | 51.3 |

`district` has no node with only a camera. On the tuning fleet of `journal/head-fitting.md`, such nodes scored 58 / 81
for beam and 62 / 76 for blockage. A test holds each of the four sensors above 65 on both tasks.

When the generator was frozen, seeds 0 and 1 gave 61.3 / 84.9. The model has improved since; the data has not changed.

## How much the head matters

We gave every node the mean of all nodes' heads, on 100 simulated nodes with 0.1M parameters and central encoders.

| fleet | beam, own head | beam, mean head | blockage, own head | blockage, mean head |
| --- | --- | --- | --- | --- |
| two areas, seed 0 | 81 | 32 | 76 | 75 |
| two areas, seed 1 | 83 | 30 | 75 | 75 |
| one area, seed 2 | 83 | 68 | 78 | 80 |

Beam heads are site-specific. We expected the obstacle to do the same for blockage heads, and it does not: most
blockage comes from trucks, and what a node gains from knowing its obstacle it loses to having few labels. We kept the
generator, because that is plausible for real streets. It has two consequences. Coupling blockage heads should help
nodes with few labels. And a neighbour's own blockage head is already a good guess at a node's, with no message at all.

## Cost

Rendering 2,000 samples takes 8 ms for radar alone and 32 ms for all four sensors, on one core of an AMD EPYC.

## Synthetic scenes

A site's sensors face a street. Each sample is an independent scene:

- The user's car drives in the far lane at 4 to 9 m/s.
- A truck, and in 30% of scenes a second one, drives the other way in the near lane at 3 to 7 m/s.
- The antenna is an 8-element linear array with 32 beams. It receives the line of sight and one wall reflection.
- A truck, or the site's fixed obstacle, attenuates the line of sight by 15 dB. The reflection is then the best path.

| label | shape | content |
| --- | --- | --- |
| `beam` | 32 | Received power per beam, linear, with a maximum of 1 |
| `blockage` | 8 | 1 if the line of sight is cut after 0.1, 0.2, ... 0.8 s; about 34% of scenes |

| sensor | shape | reading | noise |
| --- | --- | --- | --- |
| `camera` | 2 x 5 x 32 | Two grey frames, 0.2 s apart | Pixel noise, light level, a background per site |
| `lidar` | 2 x 2 x 40 | Two scans of inverse depth, one plane per lane | Range noise, 10% of returns lost |
| `radar` | 8 x 32 | A velocity-azimuth map | Bin noise, echoes that fluctuate and weaken with range |
| `position` | 3 x 4 | Each vehicle's reported position and velocity | 0.4 m and 0.7 m/s; 10% of trucks report nothing |

## Sites

Each site parameter is the sum of the area's mean, a smooth field over the area (correlation length 0.35 of its width)
and per-node noise. The table gives standard deviations. Nodes are told none of the values, and no sensor sees the
antenna's yaw, its offset or the obstacle, so each head must learn them from labels.

| parameter | mean | between areas | field | per node |
| --- | --- | --- | --- | --- |
| antenna yaw, rad | 0 | 0.16 | 0.11 | `yaw_noise_rad` |
| antenna offset along the street, m | 0 | 0.8 | 0.5 | 0.1 |
| distance to the road, m | 12 | 0.8 | 0.5 | 0.2 |
| distance from the road to the wall, m | 9 | 1.0 | 0.7 | 0.2 |
| wall reflectance | 0.12 | 0.02 | 0.01 | 0.005 |
| obstacle bearing, x / y | 0 | 0.35 | 0.22 | 0.02 |

Adjacent beams are about 0.06 rad apart. With `codebook_count` above 1, each node has a random vendor, and every vendor
but the first numbers its beams in a random order. A `drift` event interpolates the six parameters toward a new draw.

The generator is frozen: `tests/testbed/test_scenes.py` pins its output. After a change, measure every baseline again.

## Model size

`parameter_count` sets the width of four MLP encoders with two hidden layers each. The count includes both heads and the
fusion. The readings have the same shape at every size.

| `parameter_count` | embedding | inputs averaged into one | example width |
| --- | --- | --- | --- |
| 1,500 and up | 8 | 8 | 9 at 2,000 |
| 5,000 and up | 16 | 4 | |
| 12,000 and up | 32 | 2 | |
| 30,000 and up | 48 | 1 | 78 at 0.1M, 1,006 at 5M |
