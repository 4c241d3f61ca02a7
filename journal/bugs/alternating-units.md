# A sensor that alternates between two units trains on both

- State: fixed in 0.6.0, where [declarations and local experts](../site-changes.md) replace the mechanism that this entry describes
- Rank: 3
- Scripts: none
- Found by: an independent model that tested the known bugs
- Tests: `tests/model/test_site_changes.py`

## How it showed

After metres, another unit, metres and that unit again, only one run of the earlier unit could be left out.

## Cause

[The rule](../unit-changes.md) looked for one contiguous run.

## Attempts that failed

Leaving out all runs of the other kind worked, and was undone. A tester showed that rain on a radar, or traffic that alternates between two roads, gives the same data
(`recurring_condition_stops_training`): the node fell to 26 points on a condition of which it stored 900 samples. Forgetting correct labels is the worse error.
`test_condition_that_recurs_keeps_training_after_it_has_ended` covers that side.
