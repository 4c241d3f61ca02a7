# A machine that is restored with its clock while cut off reports an older round

- State: given up: the node cannot tell the two cases apart, and another model has checked that argument
- Rank: 2
- Scripts: `restored_machine_reports_older_round`
- Found by: an independent model that tested the known issues
- Tests: `tests/node/test_external_record.py::test_round_does_not_decrease_after_a_restore_of_the_whole_machine_and_its_clock`

## How it showed

A node reported round 25 after 48. Its data directory, its `identity.key.state` and its clock were all from an image,
and its neighbour was down.

## Cause

Nothing that the node can read has changed since the image.

## Fix

None is possible while a cut-off node must answer. Take two histories: in one, the machine stops at the time of the
image and restarts; in the other, it runs for any number of rounds, and is then restored. The disk, the clock and the
network are the same at both starts, and a boot id is new in both. The node must answer in the first, so it answers in
the second with the same round, and no fixed skip of rounds exceeds every length of the lost run. That needs state
outside the machine, such as a neighbour or a hardware counter.
