# Reflections let a noisy radar replace an exact position

- State: fixed
- Rank: 2
- Promises: C2, I11
- Scripts: `exact_position_is_left_out`
- Found by: an independent model that tested label corrections
- Tests: `tests/model/test_sensor_choice.py::test_exact_position_on_one_lane_stays_fused_despite_reflections`

## How it showed

With 1,000 independent users on one lane, and random beams in a tenth of the labels, requests with both sensors scored 77, and those with the position alone 100.

## Cause

The rule for [shuffled drives](drifting-position.md#a-single-pass-and-shuffled-drives) accepts a sensor with twice the position's mean error.
Any lane is a curve, and the reflections made up most of both means.

## Fix

The ratio must also hold for the half and the three quarters of the rows with the least errors. The script gives 100.

## Cost

None was measured. On 100 rows from eight starts in each of DeepSense 6G scenarios 1 and 5, in recorded order and shuffled, all 32 decisions are unchanged.
