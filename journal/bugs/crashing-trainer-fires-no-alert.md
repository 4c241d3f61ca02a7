# A trainer that crashes every minute fires neither critical alert

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested files and deployment, as a lead
- Tests: `tests/runtime/test_fault_metrics.py::test_one_alert_stays_pending_while_a_trainer_alternates_between_down_and_unready`

## How it showed

It was found by reading. The test reads the rules too; no Prometheus has run them for this case.

## Cause

`sheafmesh_ready` is absent while the trainer is down, so each state reset the other alert's duration.

## Fix

`SheafmeshNotServing` holds in both states.

## Cost

A trainer that stays down fires both alerts.
