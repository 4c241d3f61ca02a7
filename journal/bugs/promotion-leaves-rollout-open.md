# An acknowledged promotion leaves the rollout open

- State: fixed
- Rank: 2
- Promises: P143, P144
- Scripts: `promotion_leaves_rollout_open`
- Found by: an independent model that tested recorded histories
- Tests: `tests/runtime/test_serving_state.py::test_promotion_during_the_catch_up_is_answered_when_the_rollout_has_ended`, `tests/runtime/test_serving_state.py::test_promotion_without_readings_of_the_added_sensor_ends_the_rollout_and_ignores_it`

## How it showed

`evaluate` scored the earlier encoder for 5 rounds after `promote`.

## Cause

The answer followed the commit that stored the request, although the new encoder was still catching up.

## Fix

The route waits up to 14 rounds until the rollout can end, and otherwise answers 409 with nothing changed. It answers
200 after the commit that ends it.

## Cost

A promotion can take that much longer. It needs no readings of an added sensor, since the heads ignore one on which they have not trained.

## Attempts that failed

With a wait of 14 rounds alone, a loaded node with rounds of 0.25 s got 409, since a catch-up ends only in a commit. The route now
also waits for two commits after that time (`tests/runtime/test_slow_promotion.py`).
