# After a voted revert, the fleet counts its holders twice

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested the core
- Tests: `tests/sync/log/test_holder_count.py::test_replaced_sequencer_does_not_pass_on_the_surveys_that_it_collected`

## How it showed

`holder_count` read 17 or 18 in a fleet of 14 real nodes, just after voted reverts. A simulated line of 8 read 11. The quorums derive from that count.

## Cause

A sequencer appends nothing after a voted revert, so that another is elected. It kept the surveys that it had collected, and passed them on in the new term, in which those holders reported again.

## Fix

A node without a next hop discards its unsent surveys at a new head, as the other nodes already did.

## Cost

None: the holders report again.
