# A reinstalled machine spends a second privacy budget on the same readings

- State: fixed
- Rank: 2
- Scripts: `reinstalled_machine_renews_privacy_budget`
- Found by: an independent model that tested the known issues
- Tests: `tests/sync/log/test_privacy_durability.py::test_loss_of_the_whole_machine_does_not_renew_the_budget`

## How it showed

A machine that was set up again from its enrolled files sent another 16 updates from the same 40 readings.

## Cause

The account was only on that machine.

## Fix

A holder with a finite budget appends its account's version and largest exposure to its readiness reports. Neighbours store the latest, and return it
in each report. A holder that gets a later version than its own counts that exposure for every reading. This also covers a machine that is restored
with an old `identity.key.state`. The fields and the record are optional, so no version changes.

## Cost

About 10 bytes for each sensor with a budget, in each direction of each hello. A reinstalled node inherits the exposure for new readings too, since
the hashes that tell them apart never leave it.

The total lacks an update that left after the last hello. It is lost if no earlier neighbour is left, or if all of them run an earlier release.
