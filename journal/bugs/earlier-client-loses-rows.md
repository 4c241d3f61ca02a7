# An earlier client's rows without ids are dropped, doubled or restored

- State: fixed
- Rank: 1
- Scripts: `old_client_drops_recurring_rows`, `old_client_restores_deleted_rows`
- Found by: an independent model that tested upgrades
- Tests: `tests/runtime/test_files_without_ids.py::test_client_of_release_0_4_0_is_refused_before_it_sends_rows`, `tests/storage/test_earlier_files.py::test_digest_ids_of_known_readings_are_refused`

## How it showed

A client of 0.4.0 exited with 0, and an upgraded node stored 618 of 1,200 rows of a discrete sensor. After a new task, a repeated file was stored twice, with its 50 deleted rows.

## Cause

`GET /v1/samples/hashes` was removed. The client took the 404 for a node before 0.4.0 and sent the ids `DIGEST-N`, which the store took for given ids.
Clients of 0.2.0 and 0.3.0 always send such ids, and they change with the node's tasks.

## Fix

The route answers 410, so that client stops before it sends a row. `SampleInserter._check_digest_id` refuses a new id that such a client has derived if a sample with
the row's readings is deleted, belongs to a source, or has other arrays. Both messages say to upgrade the client.

## Cost

A client of 0.4.0 cannot send rows without ids. An export with such ids is refused by another node that has the same readings from a file, unless the current client sends it.
Samples with such ids now enter the index of readings. A refusal of a client of 0.2.0 or 0.3.0 covers one request, and not its whole file.
A client of 0.1.0 rounds its rows to float32. `find_rounded_copy` refuses those, but only for a file of about 12 positions or more that this release has stored.
