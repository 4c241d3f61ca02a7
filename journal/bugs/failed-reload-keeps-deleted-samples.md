# After a short disk fault, a deletion's retry gets 200, and the deleted samples still answer

- State: fixed
- Rank: 2
- Scripts: `disk_fault_after_deletion_keeps_deleted_samples`
- Found by: an independent model that tested storage
- Tests: `tests/runtime/test_sample_reload.py::test_reload_that_the_disk_has_failed_is_repeated_without_a_request`, `tests/runtime/test_sample_model.py`

## How it showed

The request got 503 and its retry 200. Ten rounds later, the task still answered from the deleted samples.

## Cause

The reload after the durable change failed, and nothing recorded that it was due. The retry changed no sample, so it
skipped the reload.

## Fix

A write marks the buffer as outdated, as does one that is cancelled or raises after its transaction. Each request and
each commit reloads until that succeeds. A failed reload no longer fails the request, whose change is durable.

## Cost

None.
