# A weak sensor overrides the position while the better one is missing

- State: fixed
- Rank: 2
- Promises: C2
- Scripts: `lidar_outage_ignores_position`
- Found by: an independent model that tested the core
- Tests: `tests/model/test_sensor_choice.py::test_unfused_position_outranks_a_weak_sensor_while_its_replacement_is_missing`

## How it showed

On a node with position, lidar and a weak radar, requests without the lidar scored 12. The position alone scored 100.

## Cause

The lidar [replaced the position](drifting-position.md), which then ranked below every fused sensor.

## Fix

The model lists the fused sensors whose nearest readings have over twice the position's error, in optional `outranked/` arrays. A row that has only those is answered from the position.
The script gives 100.

## Cost

Such a row gains nothing from the weak sensor. A sensor of variable length has no sketch, so it is never outranked.
