# A small node stays lower after its neighbour has replaced wrong labels

- State: fixed
- Rank: 3
- Promises: P109
- Found by: the test suite
- Tests: `tests/node/test_neighbour_correction.py`

## How it showed

A node with 60 labels has a neighbour that deletes 3,000 wrong labels in round 30, and stores 600 right ones. In round 110 it scores 49.6, against 53.5 without the mistake. The test allows 2 points.
It scored 51.5, and just passed, before d82e0009 lowered the weight of the [encoder section](../encoder-section.md). The higher weight failed other tests of deletions.

## Cause

The deletion restored the random initial weights, which the log without the mistake had long removed.

## Fix

A deletion [erases toward smaller ones](../erasure-target.md). The node now scores 54.3.
