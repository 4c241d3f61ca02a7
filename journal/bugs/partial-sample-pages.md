# An export or a listing silently leaves samples out

- State: fixed
- Rank: 1
- Promises: P83, P84
- Scripts: `export_silently_truncated`, `listing_skips_samples_during_eviction`, `export_exceeds_size_limit`
- Found by: an independent model that tested storage, and one that tested the other testers' leads
- Tests: `tests/runtime/test_selections.py::test_more_samples_than_one_request_takes`, `tests/runtime/test_selections.py::test_export_names_the_start_of_its_next_page`, `tests/runtime/test_selections.py::test_size_limit_of_an_export_counts_widened_rows`

## How it showed

An export returned 20,000 of 30,000 rows with status 200. A listing skipped rows during evictions. Another export had
118 MiB.

## Cause

The export shared the listing's default `limit`. Pages began at an offset, which removals shift. The size limit counted
stored bytes, but one wide row widens a whole array.

## Fix

An export has no default limit, and gets 413 by the size of its arrays. Pages start `after` a sample's sequence number.

## Cost

The client's listing needs a node of this release.

## Attempts that failed

None.
