# A sequencer whose link fails for two rounds at a time keeps its role

- State: fixed
- Rank: 3
- Promises: P3, P4
- Scripts: `short_outages_delay_handover`
- Found by: an independent model that tested the fixes
- Tests: `tests/sync/log/test_sequencer_outage.py::test_leaf_hands_its_role_over_after_an_outage_for_which_the_others_have_waited`, `tests/sync/log/test_sequencer_outage.py::test_empty_entries_of_an_outage_add_no_evidence`

## How it showed

The sequencer settled at 61 to 75, against 80 to 82, in 8 of 11 runs. It also won forks back from the majority.

## Cause

[A handover](failing-leaf-keeps-sequencer-role.md) needed 3 empty entries in a row. Those entries also raised the branch's
evidence, although they train nothing: from 224 to 702 in nine rounds. So a sequencer that had only waited beat a majority that had trained.

## Fix

The empty entries of an outage add no evidence. Two of them start a handover, so one lost survey still does not move the role.

In simulation, with the leaf's link down for 1.5 or 2 of every 5 rounds, the leaf kept the role in 7 of 12 runs, and now in none.
Its mean score there was 72.7, and is now 73.1, against 74.1 under another sequencer from the start.
The script passed 5 of 5 runs, with the leaf at 75.5 to 79.6, and at 75.3 in one control.

## Cost

A handover loses most of one step. Outages that cost a single survey each never move the role.

## Attempts that failed

None.
