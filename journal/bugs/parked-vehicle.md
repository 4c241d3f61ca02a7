# A vehicle that parks for minutes erases the model, while the status says 100

- State: fixed
- Rank: 1
- Promises: P63, P100, P112
- Scripts: `parked_vehicle_displaces_drives`, `parked_vehicle_rescales_positions`, `two_parked_vehicles_displace_drives`, `heavy_tailed_noise_hides_stop`, `straight_road_counts_as_one_scene`
- Found by: an independent model that tested files
- Tests: `tests/data/test_retention.py::test_parked_vehicle_displaces_no_drive`, `tests/data/test_retention.py::test_parked_camera_displaces_no_drive`, `tests/model/test_repeated_scenes.py::test_parked_vehicle_keeps_the_model_and_counts_once_in_the_score`

## How it showed

On DeepSense 6G scenario 1, 4,200 parked rows took the score on unseen drives from 95 to 10, and 2,400 from 94 to 39.

## Cause

Only bit-equal readings were repeats. The buffer and the heads took the newest rows, the normalisation took the drives
for outliers, and the score took noise for independent rows.

## Fix

`data/scenes.py` assigns each row a scene, and `data/retention.py` has the one rule for the loader, the buffer and the
heads: the largest scenes give way first. 256 rows of a scene train. It counts once for the normalisation and the
evidence, and is scored only if none of its rows has trained. The scripts now give 95.2 to 94.9, and 93.7 to 93.2.

No quantile of the rows can be the unit of distance, since 99% of them may be parked. So a scene is one of:

- a peak, around which twice the radius adds under a quarter of the rows. Its labels must not follow from its readings,
  or a route would be a scene beside a distant depot. It must last 64 rows, or well separated classes would be scenes;
- a run of 256 rows in which one coordinate rests and the labels vary little. It covers wide noise, and a noisy
  altitude.

From 1,024 rows on, a run's labels may follow from its readings, as with two vehicles side by side. They
must still vary less than the other rows', so two vehicles on two of only four beams are missed.
Rows among those of a peak that have its labels join it, which covers heavy-tailed noise.

## Cost

Finding the scenes takes 5 to 100 ms of CPU for up to 8,000 rows, in each round with new samples. A node all of whose
readings recur has no `held_out_score`. training-set-costs.md has the accuracy.

With 6,000 parked rows after 1,500 of drives, one stop was recognised in all 36 trials, with 0.1 to 3 m of noise. Of 3
or 12 stops on that one short road, some were missed with 1 m of noise or more, or with a noisy altitude. Missed rows
count as distinct, as before.

## Attempts that failed

- Letting one resting coordinate suffice made a straight road one scene, at a cost of 20 points. The other coordinates
  must now be as narrow as noise.
- Leaving whole scenes out of the heads' leave-one-out errors. On 30 fixed stops, the usual beam fell to 65%: where
  readings recur, a row's repeats are a true estimate of the next request.
- Taking every row of a peak. A ball around a probe on the route held the parked rows too, and merged half of the drives
  with them.
