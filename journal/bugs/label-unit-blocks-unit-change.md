# The unit of one task's labels decides the rules for all tasks

- State: fixed
- Rank: 2
- Scripts: `regression_unit_blocks_unit_change`
- Found by: an independent model that tested learning
- Tests: `tests/data/test_units.py::test_unit_of_another_task_does_not_prevent_a_new_unit`

## How it showed

With a throughput in Mbit/s beside its beams, a node did not adopt positions in kilometres: 3 to 11 points after 400 labels, against 98 with Gbit/s.

## Cause

The buffer sketched the raw labels of all tasks together, so the largest numbers decided every test.

## Fix

The rule for units tests each task on its own labelled rows. The scenes, their count and the loader take sketches of standardised labels.

## Cost

The sketches of all buffered labels are computed in each round with new samples, instead of once.
