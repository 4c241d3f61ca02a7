# Fault seed 980189 has a node that does not answer

- State: no fault of the node; the `availability` checker gives a false alarm in this rare case
- Rank: 2
- Scripts: none
- Found by: [the fault search of release 0.5.0](../release-0.5.0.md)
- Tests: none

## How it showed

The schedule has six nodes, a partition, three restores, a faulty node, and a published canary that is aborted. The last restore returns all six disks in round 22.
At 48160976 the `availability` checker fails in rounds 25 to 28: `n4-0` "answered a request with an error or a NaN, or not at all".

    python benchmarks/fault_seeds.py --first-seed 980189 --seed-count 1 --workers 1 --publications

## Cause

The restored image of `n4-0` is from round 20, in which it was still catching up after an earlier restore. The checkpoint says so, and the node rightly refuses until it has caught up.
`list_outdated_boots` judges a disk only by its age, which is 3.8 rounds, and so expects answers at once.

At cf876e97 the same node ends its catch-up one round earlier, in round 20. So the seed passes only because its run takes another course.

## What remains

The checker is unchanged. It can fail again where an image from the last rounds of a catch-up is restored within 4 rounds.
