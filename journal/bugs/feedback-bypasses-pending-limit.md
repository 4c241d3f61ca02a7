# Feedback bypasses the limit on samples that wait for the next round

- State: fixed
- Rank: 3
- Found by: an independent model that tested the processes, as a lead
- Tests: `tests/runtime/test_pending_samples.py::test_feedback_beyond_the_limit_is_refused`

## How it showed

The node stored feedback while the waiting samples were at `storage.buffer_limit_bytes`, so their memory had no bound.

## Cause

The route called the method without the limit.

## Fix

It waits for the next round as `POST /v1/samples` does, and then answers 429. It does not wait for a late job.

## Cost

At the limit, feedback can wait for 30 s and two rounds.
