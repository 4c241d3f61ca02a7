# Feedback that cannot be stored fires no alert

- State: fixed
- Rank: 3
- Found by: an independent model that read the alerts, as a lead
- Tests: `tests/runtime/test_fault_metrics.py::test_alert_for_refused_samples_covers_both_routes_that_store_samples`

## How it showed

From reading: feedback gets 507 at the sample limit, but `SheafmeshSamplesRefused` selected only `route="samples"`.

## Cause

Feedback is counted under its own route.

## Fix

The rule selects both routes.

## Cost

Operators must copy `deploy/alerts.yml` again.
