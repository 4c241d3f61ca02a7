# A machine that is restored with its clock while cut off reports an older round

- State: fixed if the host has not rebooted; given up after a reboot or a resumed snapshot, where another model has checked that no fix is possible
- Rank: 2
- Scripts: `restored_machine_reports_older_round`
- Found by: an independent model that tested the known issues
- Tests: `tests/node/test_external_record.py::test_round_does_not_decrease_after_a_restore_of_the_whole_machine_and_its_clock`

## How it showed

A node reported round 25 after 48. Its data directory, its `identity.key.state` and its clock were all from an image,
and its neighbour was down.

## Cause

The record agreed with the checkpoint, and the wall clock with both. The node used the host's monotonic clock only for the age of its disk.

## Fix

The record has the host's boot id and monotonic time. If the boot id is unchanged and the wall clock has lost over a round against that time, `CommitHistory` takes every
round since the record as used, and the checkpoint as a possible old copy. That covers the script, and a restored container or directory whose clock is set back.

## Cost

After its wall clock was set back between two runs, a node must commit before it answers, so it answers 503 on a full disk. Its round numbers can lead mesh time by a further round or two.

## Open

A real machine image also replaces the boot id, or restores the monotonic clock. No fix is possible then while a cut-off node must answer. Take two histories: in one, the machine stops at the time of the
image and restarts; in the other, it runs for any number of rounds, and is then restored. The disk, the clock and the
network are the same at both starts, and a boot id is new in both. The node must answer in the first, so it answers in
the second with the same round, and no fixed skip of rounds exceeds every length of the lost run. Waiting for a neighbour after each reboot would keep a cut-off node
from answering after a power cut. The test's case with `is_rebooted` is expected to fail.
