# What the fixes cost together

Each [bug's file](bugs.md) has its own cost. The timed runs alternated between two commits on an idle 32-core AMD EPYC machine.
[Performance](../docs/performance.md) has the release's own figures.

## Rounds and CPU

```sh
python -m benchmarks.targets runs/targets SCENARIO --round-count ROUNDS
```

| scenario, rounds | commit | points, seeds 201 to 203 | rounds to the target |
| --- | --- | --- | --- |
| `district`, 30 | 03a54f2 | 85.8, 85.5, 87.2 | 10, 9, 9 |
| | 44a7006 | 85.6, 85.3, 86.8 | 12, 9, 10 |
| | 5590ff7 | 86.1, 85.3, 87.1 | 10, 9, 10 |
| Ten real cameras, 25 | 03a54f2 | 97.3, 97.2, 97.0 | 5, 6, 7 |
| | e8aefe6 | 97.4, 97.8, 97.7 | 8, 6, 7 |
| Raymobtime lidar, 50 | 03a54f2 | 53.6, 53.7, 52.9 | 23, 25, never |
| | e8aefe6 | 52.7, 52.5, 52.5 | 35, 35, never |

The lidars learn more slowly, and end 0.4 to 1.2 points lower. We did not isolate the fix that causes this. They have 200 samples
each, so they average their answers with [earlier models](ensemble.md).

| CPU seconds for three seeds: median and range of three runs | 03a54f2 | 44a7006, e8aefe6 |
| --- | --- | --- |
| `district` | 1,092 (1,069 to 1,094) | 1,553 (1,537 to 1,622) |
| Cameras and lidar together | 3,684 (3,569 to 3,756) | 5,569 (5,560 to 6,525) |

That includes the simulator and the scoring. The references were cached, except perhaps in part for the first run of the second row.

## Requests per second

```sh
python benchmarks/prediction_latency.py --parameter-count 100000 --no-faults --client encoded \
    --round-seconds 3 --phase-rounds 2 --saturation-rates 5000 20000
```

| three runs each | 03a54f2 | 1fee383 |
| --- | --- | --- |
| p99 in ms at 500 requests per second | 15.0, 10.7, 7.3 | 23.7, 20.3, 14.1 |
| p99 in ms at 5,000 | 20.9, 13.1, 7.2 | 16.3, 52.1, 19.2 |
| Refused of 30,365 at 5,000 | 0, 0, 0 | 0, 3, 0 |
| Answered per second at 20,000 | 188, 4,233, 3,922 | 2,157, 1,458, 7,256 |

No answer was wrong. Both commits sustain 5,000, and overload varies too much to compare them. This node has 2,000 samples and built-in
encoders. The changelog has the higher costs of small nodes and of user code.

## Privacy attacks

`python -m benchmarks.reading_privacy.review --seeds 101 102 103`, with `--round-count 70` except for `wipes`. The plain cases had
`--iterations 400`, and the others none. A [gain](reading-privacy-review.md) is the mean of the seeds, and its limit is 0.1.

| situation, samples | 03a54f2 | e8aefe6 |
| --- | --- | --- |
| Radar, 40 / 100 | 0.081 / 0.077 | 0.080 / 0.075 |
| Camera, 40 / 100 | 0.085 / 0.087 | 0.099 / 0.097 |
| Camera, 40 / 100, on seeds 104 to 109 | 0.089 / 0.083 | 0.098 / 0.078 |
| `solo-start`, 5 / 20 | 0.018 / 0.017 | -0.025 / 0.012 |
| `static-scenes`, 5 / 20 | nothing is sent | nothing is sent |
| `rare-events`, 20 | 0.066 | 0.061 |
| `wipes`, 40 | 0.125 | 0.041 |
| `images`, 40 / 100 | [the attack fails](bugs/image-attack-raises.md) | 0.037 / 0.008 |

With 40 camera samples the gain is about 0.01 higher on both sets of seeds. One run varies by about 0.02, so this may be real; we found no cause.
At b16082e1, that case gained 0.077 on seeds 101 to 103, and its worst seed and attack 0.100. The other cases were not repeated.

## Other seeds of the label scripts

From b16082e1 to 76bfa225, the 19 scripts of `labels` ran once on real processes, most with seed 7, and with each of their cases and variants. `simultaneous_drives_rotate_labels` and
`late_padding_mask_stops_training_silently` had their own samples. Only [`drifting_position_overrides_better_sensor`](bugs/drifting-position.md#what-remains) failed, in two of its three variants.
With seed 7, the scripts of the second lane, the side road and the fifth road passed too. `obstacle_undoes_rotation` failed, with 100 to 0: that is [its open case](bugs/obstacle-undoes-rotation.md).

## Since 0.5.0

The commits alternated three times on an idle 32-core AMD EPYC machine. The simulations are deterministic, and ran side by side: `district` for 30 rounds with 7 workers for each seed, and `label-stream` with 3.
That is a new fleet of 20 nodes with 10 to 30 labels and 0.2 to 5 more a round, for 120 rounds. The commands are those above.

| seeds 201 to 203 | 48160976 | 1ef085e0 |
| --- | --- | --- |
| `district`, points | 84.4, 84.8, 86.1 | 84.6, 84.5, 85.5 |
| `district`, rounds to the target | 12, 12, 11 | 12, 12, 12 |
| `label-stream`, points | 85.7, 85.8, 86.4 | 85.5, 85.6, 86.5 |
| `label-stream`, rounds to the target | 35, 26, 35 | **60, 75, 75** |
| CPU seconds of the two runs with cached references | 3,319 and 3,464 | 3,749 and 3,846 |
| p99 in ms at 500 requests per second, three runs | 4.2, 4.3, 4.6 | 3.9, 4.1, 4.8 |
| p99 in ms at 5,000 | 5.6, 5.9, 7.6 | 8.0, 23.1, 9.3 |

No request failed, and no answer was wrong. [The movement limit](bugs/copies-disagree-at-bound.md) causes the slower stream: [without it](bugs/limit-delays-label-streams.md#cause), seed 202 takes 26 rounds again. We did not isolate the p99 at 5,000.

The simulations ran again at 4ac782ba, on other machines, whose rounding also moves the figures of 48160976. CPU time and p99 were not measured again.

| seeds 201 to 203 | 48160976 | 4ac782ba |
| --- | --- | --- |
| `district`, points | 84.8, 84.7, 86.0 | 84.1, 84.7, 85.5 |
| `district`, rounds to the target | 13, 13, 11 | 15, 11, 11 |
| `label-stream`, points | 86.4, 85.7, 86.2 | 85.9, 85.3, 85.9 |
| `label-stream`, rounds to the target | 35, 26, 35 | **85, 85, 75** |

We did not isolate why the stream is slower than at 1ef085e0.

## The reproductions of earlier releases

At 2bb62d82, on busy cores, 175 of the 185 reproductions of 0.3.0's bugs and 40 of the 44 earlier ones passed. Twelve of the others are [those that did not pass at 0.5.0](release-0.5.0.md#the-outside-reproductions), and their changed copies were not run.
`slow_empty_node_never_ready` showed [a regression](bugs/trial-keeps-slow-node-unready.md), which is fixed. `old_disk_skips_catch_up_in_rollout` gave no verdict on those cores, at either commit, and passed later.
