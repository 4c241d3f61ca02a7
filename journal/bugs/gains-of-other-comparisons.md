# A gain from another comparison ends a node's rollout to a worse encoder

- State: fixed
- Rank: 1
- Promises: P141
- Scripts: `added_sensor_gain_ends_other_rollout`, `second_sensor_hides_worse_encoder`
- Found by: independent models that tested the operator's tools and recorded histories (K7)
- Tests: `tests/mixture/test_selection.py`

## How it showed

A neighbour's gain from an added sensor took a node from 72 to 38, and one from a second encoder from 41 to 14.

## Cause

Gains were pooled by the new log alone, although each compares two whole models.

## Fix

A gain's key names all old encoders, all new encoders and the tasks. Nodes relay up to 8 gains, also for keys that they
do not use. A node whose retained encoder has under half of the evidence that others require reports no gain.

## Cost

A node with few labels needs [comparable nodes nearby](small-node-rollout-never-ends.md) to switch by itself. Otherwise its status
gives `required_action`. A report can have one more entry per sensor.
