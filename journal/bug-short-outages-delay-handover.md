# A sequencer whose link fails for two rounds at a time keeps its role

- State: open: a sequencer whose only link fails for 2 to 3 rounds at a time hands its role over late or never, and can settle 5 to 20 points lower.
- Rank: 3
- Promises: P3, P4
- Scripts: `short_outages_delay_handover`
- Found by: an independent model that tested the fixes
- Tests: `tests/sync/log/test_sequencer_outage.py::test_leaf_hands_its_role_over_after_an_outage_for_which_the_others_have_waited`

## How it showed

The sequencer settled at 61 to 75, against 80 to 82, in 8 of 11 runs. It also won forks back from the majority.

## Cause

[A handover](bug-failing-leaf-keeps-sequencer-role.md) needs 3 empty entries in a row, so that one lost survey does not move the role.

## Fix

None yet. Short outages would have to accumulate.

## Cost

None.
