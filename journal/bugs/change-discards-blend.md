# A change of the fleet discards the better half of a served blend

- State: fixed
- Rank: 1
- Promises: P31, P138
- Scripts: `change_discards_blend`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/node/test_documented_changes.py::test_no_answer_is_worse_after_a_change_or_its_reversal`

## How it showed

A task that the node does not have was added to `fleet.toml`. Its accuracy fell from 89 to 39.

## Cause

A start deleted RETAINED whenever the definition differed, and a rollout retained only the trained half.

## Fix

A blend survives every change that opens no rollout. A rollout retains both halves and refits the heads of each. The
script now gives 90.6 before and after.

## Cost

A rollout from a blend fits three sets of heads in a round, not two. The test allows 2 points of loss, and 5 where a
sensor is removed or a task added: `local` encoders of four units lost up to 2.9 while they trained for a second task.
