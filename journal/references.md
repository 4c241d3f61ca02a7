# Tuning the local and central references

## Problem

A weak `local` or a weak `central` flatters the share of the gap that the mesh closes. They must be as good as the
architecture allows, and quick enough to run for every scenario and seed.

## Method

Both use one trainer, `testbed/pooled.py`, with the product's objective and head fit. Weight decay is set as a time
constant in epochs, so one value serves 10 labels and a million. The step count is 40 epochs, within 80 and 8,000
steps. A step of `central` takes 64 rows from each of 2 to 16 nodes.

## Sensitivity

Validation points, simulated, seed 0, 0.1M parameters unless stated, for the first version (16 nodes a step).
CPU time is for one core of a busy AMD EPYC.

| `central` on | decay epochs | other change | points | CPU s |
| --- | --- | --- | --- | --- |
| `district`, 100 nodes | 2.5 / 5 / 10 / 20 | | 84.5 / 84.7 / 84.7 / 84.6 | 24 |
| `district` | 10 | a third of the rate | 84.7 | 25 |
| `district` | 5 | three times the steps | 84.6 | 59 |
| `demo` | 5 / 20 | | 79.4 / 79.4 | 7 |
| `demo` | 10 | three times the steps | 78.5 | 23 |
| `city-1000` | 2 / 5 / 20 | | 87.9 / 88.3 / 88.2 | 97 |
| `large-model`, 5M | 5 / 20 | | 87.8 / 87.9 | 168 |

| `local` on a third of `district`'s nodes | points at each node's best checkpoint |
| --- | --- |
| decay epochs 5 / 10 / 20, rate 0.015 | 63.0 / 63.4 / 62.1 |
| rate 0.005 / 0.04 | 63.6 / 62.6 |
| three times the steps | 63.6 |

Both are on a plateau. `central` therefore trains once, at 10 epochs; it first trained twice, which doubled the time for
nothing. `local` trains at 5 and at 15 epochs, and each node keeps its own best checkpoint. That selection is worth
about 1.3 points, and uses 500 validation labels that a real node would not have, so `local` errs on the strong side.

## Correction: the mesh beat central

On `demo` a mesh scored 80.7 against a `central` of 79.7. The sheaf may do that legitimately, but the mesh's optimizer
also won with the sheaf off, so `central` was not at its best. The sweeps above had varied only rate, decay and length.

| `demo`, test points, mean of seeds 0 to 2 | points |
| --- | --- |
| mesh optimizer in lockstep, sheaf off | 80.7 |
| `central`, last iterate | 80.5 |
| with averaged iterates | 80.9 |
| with averaged iterates and no rate decay | 81.0 |
| nodes weighted by the square root of their labels | 79.8 |
| 32 or 256 rows per node instead of 64 | 80.1, 80.0 |

Averaging changed nothing on `district` (85.4) and `city-1000` (88.6), and cost `local` 0.4, so only `central` uses it.
On `city-12000`, 9,000 steps scored 89.4 against 89.0 for 3,000, so the step limit rose from 3,000 to 8,000.

After the mesh's trainer and the shared objective were retuned, the mesh was ahead again, at 81.9 against 81.2.

| change to `central` | `demo` | `district` | `city-1000` |
| --- | --- | --- | --- |
| none | 81.2 | 85.9 | 89.0 |
| 3 or 4 nodes a step, and more steps | 81.9 | 86.2 | 88.9 |
| sharpness-aware steps of 3% or 10% of the weights' norm | 80.5, 78.5 | | |
| fusion rate 0, or five times as high | 81.0, 81.1 | | |
| **final**: at least 50 steps an epoch, rate 0.007 | 81.5 | 86.1 | |
| mesh optimizer in lockstep, sheaf off | 81.9 | 86.0 | |

Gradient noise was the missing regulariser. The lower rate also gave `local` 0.5 points on `demo`. On that scenario the
mesh's optimizer is still 0.4 ahead, which is 2% of the gap; on `district` the two are level.

## Cache

The key is a digest of the samples, the sites and the model's source files. A key of scenario name and seed would have
been cheaper, but would return stale scores after any change to the model.

Each training run now has its own file. A change to `model/` leaves the plain references valid, and a cluster that ends
before its background training does keeps the finished runs.

## A plain baseline

Both references shared the product's objective, so a fault in it would lower them with the mesh and go unseen. `plain.py`
shares only the encoder factories. Figures are `local` / `central` at the best checkpoint, seed 1, on 3, 12 and 7 nodes.

| variant | DeepSense 5 camera, top-1 | `demo`, points | ray-traced city, points |
| --- | --- | --- | --- |
| one mean and deviation per image, ReLU before the head | 7.9 / 42.1 (all 10 nodes) | | |
| no ReLU | 10.1 / 40.1 | 47.6 / 61.9 | |
| the same with rates a third as high | 5.0 / 4.2 | 44.8 / 57.3 | |
| a mean per pixel, head rate 0.03 | 30.8 / 45.4 | 47.1 / 59.7 | 54.9 / 61.0 |
| a mean per pixel, batch normalisation of the embedding | 33.5 / 50.6 | 52.2 / 58.5 | 58.2 / 51.6 |
| the same with weight decay 1 and head rate 0.03 | 32.9 / 50.8 | 51.7 / 56.7 | 58.4 / 57.4 |
| **a mean per pixel, layer normalisation, 30 epochs instead of 40** | 31.9 / 51.3 | 47.6 / 59.8 | 57.0 / 60.1 |
| the same with encoder rate 0.001 | 30.8 / 47.8 | 44.8 / 53.9 | 52.2 / 58.0 |

The first guess, dead ReLUs, was wrong: a fixed camera's background was most of the variance, and the car was lost in
it. Batch normalisation is best for `local` but costs `central` up to 8 points, probably because a step's statistics come
from four sites. The product's references beat the plain ones on all three, mostly through the ridge head.

The trainer is chosen by its fleet mean. A choice per node would take the maximum of two noisy scores 200 times.

## Validation on recordings

A dataset has no validation file. Holding out training rows would weaken the references against a mesh that trains on
all of them, and choosing on the test set would inflate them. So each half of the test set chooses for the other.

## `central` was undertrained on CNNs

The schedule of 40 epochs had been tuned on the synthetic city's MLPs. Points on the ray-traced city's tuning sites, seed 1:

| change | after 40 epochs | after 80 | after 160 |
| --- | --- | --- | --- |
| **continue at the last rate** | 67.7 | 68.6 | 69.5 |
| no rate decay | 67.8 | 68.2 | 69.9 |
| no rate decay, rate 0.003 | 67.5 | 68.3 | 69.1 |
| weight decay in 3 epochs instead of 10 | 65.5 | 67.0 | 68.0 |

On the DeepSense camera 100 epochs gained nothing (95.4 both), so a longer fixed schedule would waste most runs' time.
`central` now continues while validation still rises. `local` was on a plateau there: 75.1 as it is, 74.9 at rate 0.003,
75.3 with 64 rows a step, and 74.8 with 200 such steps.

## Time

The runs of all reference rounds share one pool, longest first, so that several `central` runs overlap.
`city-1000`, with three reference rounds and both trainers in each, took 1,229 CPU s, or 313 s on four cores. `plain` was 16
and 20 points behind there, so it is now trained for earlier rounds only where it is close in the last.

Giving each `central` run four threads in a phase of its own was tried on 24 nodes with 5M parameters and 8 cores. It
took 117 s and 755 CPU s, against 91 s and 429 CPU s with one thread per run, and the score then depended on the core
count (87.6 against 87.8). It was removed. With a warm cache the same references take 3 CPU s, the imports included.

## The references on `district`, with linear heads

`python benchmarks/calibration.py scenarios/district.toml 101 102 103` trains both references on 100 simulated nodes
with 0.1M parameters. Each cell is `product`'s `local` / `central`; `plain` has 47.5 / 71.8 points on all nodes.

| nodes | points | beam | blockage |
| --- | --- | --- | --- |
| all | 63.7 / 87.0 | 64.0 / 88.5 | 64.5 / 85.8 |
| under 50 labels | 53.8 / 84.5 | 50.0 / 84.8 | 57.8 / 84.4 |
| over 500 labels | 90.8 / 92.5 | 93.9 / 95.7 | 87.7 / 89.4 |
| lidar only | 64.0 / 85.3 | 69.5 / 89.5 | 61.7 / 83.3 |
| radar only | 55.9 / 86.1 | 55.0 / 86.6 | 56.0 / 85.7 |
| position only | 59.2 / 80.5 | 53.2 / 78.1 | 63.5 / 82.0 |
| a constant answer | | 16.6 | 51.3 |

## `central` with the mesh's optimizer

The mesh still beat `central`, by up to 18% of the gap. We guessed that the sheaf and the mixture explain that. They do not. Test points on `demo`:

| | seed 1 | seed 2 |
| --- | --- | --- |
| The simulated mesh | 81.6 | 83.8 |
| `central` with AdamW, as reported | 80.2 | 83.1 |
| Its fifth checkpoint, with heads of 5 rounds; of 20 | 79.4; 79.1 | 82.5; 82.4 |
| The same with the sheaf | 79.4; 79.2 | 82.8; 82.9 |
| The mean answer of three checkpoints | 79.6 | 82.7 |
| The mean answer of three runs | 80.4 | |
| The mesh's optimizer with whole matrices, at round 50 | 78.1 | |
| The same with low-rank entries of 1,020 bytes | 81.4 | |
| **`lossless.py`: low-rank entries, with no noise, loss or held-out rows** | 81.6 | 84.7 |

So the byte limit is no handicap on a small fleet: the low rank regularises. `central` now has that trainer too. It takes about 1.6 core-seconds a node for each
reference round, and so is left out above 200 nodes; its lead was not measured there. The sheaf's 0.5 points at most were not worth a topology in the references.

On `label-stream`, seed 401, `central` rose from 85.0 to 86.2, and the rounds to the target from 16 to 21. Reports give both.
