# With only the mesh job, no alert fires when the whole fleet is down

- State: fixed
- Rank: 3
- Scripts: `mesh_job_has_no_alert_for_blackout`
- Found by: an independent model that tested public reports of other projects
- Tests: `tests/runtime/test_fault_metrics.py::test_each_job_has_an_alert_for_a_failed_scrape`

## How it showed

With a real Prometheus, a kill of one of two nodes fired an alert, and a kill of both none.

## Cause

A failed scrape makes all mesh series stale, and no rule used that job's `up`.

## Fix

`SheafmeshMeshUnreachable` fires after 3 minutes without a scrape of any of the job's targets.

## Cost

None.
