# A request was answered from other clients' rows (K11)

- State: fixed
- Rank: 1
- Promises: P101, P104
- Scripts: `adapter_mixes_requests`, `old_fleet_encoder_mixes_requests`
- Found by: the journal
- Tests: `tests/model/test_answer_paths.py::test_request_is_not_answered_from_the_rows_of_concurrent_requests`, `tests/model/test_user_code_failures.py::test_adapter_that_mixes_rows_is_refused_in_a_current_fleet`

## How it showed

Concurrent one-row requests got other answers than the same requests one at a time.

## Cause

Concurrent requests shared a pass. Only encoders of `format_version = 3` were probed for independent rows. A task's
`convert_outputs` could mix rows too, and `x / 255 if x.max() > 50 else x` passes the probe.

## Fix

A request that passes through a user's adapter, encoder or task has a pass of its own. From `format_version = 3`, an adapter
that fails the probe is also refused, as the documents already required independent rows. Earlier fleets keep running. Rows
of one request, or of one file for `evaluate`, still share a pass.

## Cost

Requests per CPU second through `PredictionBatcher`, without HTTP, in groups of 1 and of 16 one-row requests. These are three
alternating local runs on one core of a busy machine, against 03a54f2.

| encoder | 1, before | 1, after | 16, before | 16, after |
| --- | --- | --- | --- | --- |
| built-in MLP, 24 values | 47,600 / 43,100 / 44,400 | 40,300 / 40,000 / 24,900 | 130,000 / 159,000 / 173,000 | 139,000 / 154,000 / 88,000 |
| built-in CNN, 32 x 32 | 11,100 / 9,400 / 10,600 | 10,400 / 9,900 / 9,600 | 21,400 / 16,500 / 20,600 | 20,800 / 18,300 / 16,600 |
| user's CNN, with a program | 14,000 / 10,300 / 9,400 | 13,400 / 12,800 / 11,100 | 33,400 / 41,400 / 26,200 | 15,200 / 15,300 / 11,200 |
| user's encoder, without one | 1,250 / 1,520 / 1,560 | 1,510 / 1,480 / 1,320 | 17,900 / 20,400 / 13,800 | 1,400 / 1,480 / 1,250 |

So concurrent small requests through user code cost 2 to 3 times as much with a program, and 11 to 14 times without.

## Attempts

The first probe refused an adapter that raises for implausible values. Such an adapter is now accepted. A stronger probe was
not tried: any probe misses a branch on values that it does not draw.
