# Feedback, beam sets and out-of-distribution readings

## Feedback

To label a prediction later, a radio had to store every frame and relabel some, which took 157 ms a label and 42 GB a day. The node now keeps
the readings of requests with an id in memory, and stores only those that get a label.

- The client chooses the id, as in the Open Inference Protocol. A reused one would label the wrong readings, so it gets 409. A sample's id has a
  random part for each process, since a client's counter may start again.
- The cache of request headers was keyed by the whole header, so each id missed it. It now ignores a leading id. Decoding a request and encoding its
  response takes 3.9 us with an id, where 0.4.0 took 33, and 2.9 without one, where it took 2.7 (best of three alternating runs; the worst were 6.5, 63, 4.8 and 4.5).
- For one position and 64 beams, the log adds 1.3 us, `beam_set` 12, `sweep_beams` 24 and `is_out_of_distribution` 35. Fitting the reference of 128 values
  takes 19 ms, on another thread after its first use.
- At first, the log belonged to the HTTP application, so a published change lost it. It now belongs to the process.

## Beam sets

Twelve tuning streams: a camera and three position sites, each unchanged, rotated or with shifted readings, on seed 1. The size is the geometric mean of the
mean set size over the best fixed K in hindsight, at 95% and 1 dB.

| threshold | nonconformity | streams within 93 to 97% | size |
| --- | --- | --- | --- |
| Quantile of the last 500 rows | score ratio | 7 | 1.36 |
| Quantile of the last 100 rows | score ratio | 8 | 0.97 |
| The same, with an adaptive level | score ratio | 11 | 0.96 |
| The same | cumulative score | 12 | 1.03 |
| The same | rank | 12 | 0.90 |
| The last 60 rows, with an adaptive level | rank | 12 | 0.85 |
| The same, without credit for sets of one beam | rank | 9 | 0.95 |
| Tracking its logarithm with a step of 0.15; 0.3; 0.6; 1 | rank | 10; 11; 11; 11 | 0.89; 0.79; 0.71; 0.74 |

The last form was chosen, with a step of 0.4, since larger ones fell towards 93% at 0 dB. It has one number of state. The row before it was built first, and on
seeds 101 to 103 its sets were larger than a fixed K on both unchanged sites that it ran on. Misses come in bursts along a drive, and a window remembers them for too long.

Partial sweeps do not calibrate by default, since a set that has missed the best beam looks like a hit. The calibration is not stored: a set
of all beams makes the radio send full sweeps, and 19 of those restore it.

### Sparse feedback

The example once covered 89.7% at a site, on overloaded cores. Overload is not needed for that: replays of recorded scores fall as low when a tenth of the rows
calibrate, as in the example. Over n such rows, the miss rate is 5% plus the rise of the threshold's logarithm over 0.4 n. A rise of 3 over 150 rows adds 5 points.

The step now grows with the root of the mean number of requests per feedback. It is unchanged if every request calibrates. Each stream was replayed with 100 or 40 random tenths of its rows:

| streams | step | mean coverage | replays below 90% | below 93% | above 97% | beams |
| --- | --- | --- | --- | --- | --- | --- |
| 15, of seed 1 | 0.4 | 95.6 | 4.9% | 17% | 39% | 10.7 |
| | Times the cube root of the mean interval | 96.4 | 2.4% | 7.0% | 47% | 10.8 |
| | **Times its square root** | 96.4 | 1.5% | 6.1% | 45% | 11.0 |
| | Times the interval | 96.4 | 0.9% | 4.7% | 42% | 17.9 |
| | Times the square root of the last interval | 96.7 | 1.4% | 5.5% | 51% | 11.7 |
| | The chosen one, with the threshold limited to the beam count | 96.1 | 1.6% | 6.7% | 36% | 9.8 |
| 20, of seeds 701 to 703 | 0.4 | 94.8 | 6.0% | 22% | 22% | 6.9 |
| | **Times the square root** | 95.9 | 2.4% | 8.9% | 34% | 8.1 |

So fewer streams fall short, for 16% more beams, and about as many as before lie within 93 to 97%. The limit on the threshold was not kept: it discards misses, which
voids the guarantee for scores without information.

The camera's excess has two causes. Its top beam alone covers 98.0% on seed 1, and no set with that beam can cover less. On seeds 701 to 703 that beam covers 94.4, 96.4 and 97.5%,
and the sets 97.0, 97.8 and 98.5% with 1.1 to 1.5 beams: `MIN_LOG_SIZE` discards the credit of long runs of hits, so a burst of misses still widens the sets. It stays, since more credit
would delay the response to a shift.

## Out-of-distribution readings

Percent of the rows flagged, for new drives and then for shifted ones, on seed 1. The shifts are night, and one standard deviation of the positions.

| limit, from the samples' own nearest distances | camera | position 1 | position 2 | position 3 | position 8 |
| --- | --- | --- | --- | --- | --- |
| 99th percentile | 4, 100 | 10, 100 | 0, 0 | 5, 55 | 0, 0 |
| 1.5 times the 90th | 3, 100 | 25, 100 | 17, 84 | 12, 89 | 3, 64 |
| **3 times the 90th** | 0, 100 | 1, 100 | 11, 70 | 5, 66 | 1, 46 |

Fog and a colour cast were always flagged too. The 99th percentile fails where a few samples are outliers themselves. These runs scaled each value by its standard
deviation; the product uses the range between deciles, which markers such as (0, 0) do not affect.

An independent model found on real nodes that 4 to 8 night labels cleared the flag for all night frames, while the node scored 8 to 26 on them. Dark frames are close together in units of the day's
distances. The node reached 77 after 80 labels and 85 after 96. So the trailing rows that the status reports as an input shift now count only from 128 on. Omitting the newest 128 rows in any case
would flag the end of a fixed archive for good, so we did not build that. Beside 500 real day frames, all night frames now stay flagged up to 96 night labels, and none from 112; no day frame is.

## Open

- The camera's coverage at 1 dB reaches 98.7%, above the target's 97%, and its unchanged stream needs as many beams as a fixed K. A set cannot have fewer than one beam.
- The target's figures have a full sweep for every row. With a tenth, as in the example, sets adapt three times as slowly.
- Full sweeps that `is_out_of_distribution` triggers calibrate too, so hard rows count more than their share.
- A shift of one standard deviation is flagged in only 27 to 51% of the rows at three sites, probably since it moves them along the road.
- Each feedback request is its own transaction, and its rate was not measured. Samples from `POST /v1/samples` do not calibrate.
- The reference needs a commit, so every row is flagged between a start or a reload and that commit.
