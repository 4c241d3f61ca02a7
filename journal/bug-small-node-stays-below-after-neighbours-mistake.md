# A small node stays lower after its neighbour has replaced wrong labels

- State: open; a regression since 0.5.1
- Rank: 3
- Promises: P109
- Found by: the test suite
- Tests: `tests/node/test_neighbour_correction.py`, which is expected to fail. Its limit is unchanged

## How it showed

A node with 60 labels has a neighbour that deletes 3,000 wrong labels in round 30, and stores 600 right ones. In round 110 it scores 49.6, against 53.5 without the mistake. The test allows 2 points.
It scored 51.5, and just passed, before d82e0009 lowered the weight of the [encoder section](encoder-section.md). The higher weight failed other tests of deletions.

## Cause

It is not known. The node's earlier model is not the cause: it scores 49.1 to 50.1 in the rounds without one. Its privacy budget may be spent on the log with the wrong labels.

Its snapshots are early all the same, since their age counts the rounds in which the served entry waits for [its delay](scheduled-activation.md) to grow. Counting only rounds with an activation gave 50.0, and was not kept.
