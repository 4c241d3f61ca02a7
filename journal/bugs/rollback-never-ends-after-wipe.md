# A rollback never ends on a node that lacks the restored log's evidence

- State: fixed
- Rank: 2
- Scripts: `rollback_never_ends_after_wipe`, also with `--from=0.4.0`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/mixture/test_rollout_limits.py::test_rollback_to_a_log_of_unknown_evidence_ends_once_that_stops_growing`

## How it showed

A node was wiped after a rollout. The operator restored the much weaker earlier encoder, and that node kept serving the withdrawn one.

## Cause

A rollback waits for half of the restored log's earlier evidence. Without that record, the node used the withdrawn log's, which the weaker encoder never approached. The migration from 0.4.0 gave the same value to each earlier encoder.

## Fix

Such a node also switches once the restored log is in sync, and its evidence has grown by under 2% in each of 10 rounds. The migration records no evidence that it does not know.

## Cost

Such a node switches about 10 rounds after the others. In a small partition that has lost the restored log, it may switch to that part's weaker branch. A store that 0.5.0 has migrated keeps the wrong value for encoders from before then, and needs `models promote`.
