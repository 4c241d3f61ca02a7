# A file from before a class was inserted under an earlier release is not recognised

- State: open: If a class was inserted before others under a release before 0.4.0, ingesting an older file again conflicts or, without ids, stores its rows twice and restores deleted ones.
- Rank: 2
- Promises: P89, P91
- Scripts: none
- Found by: an independent model that tested upgrades
- Tests: `tests/storage/test_earlier_label_sizes.py::test_file_from_before_an_appended_class_is_recognised_beside_a_later_one`

## How it showed

31 of 50 rows were stored again, 7 deleted ones included (`upgrade_inserted_class_restores_deleted`).

## Cause

Those releases stored labels by index and kept only the latest class list, so the earlier labels' classes are unknown.

## Fix

None yet. Taking the earlier list for a prefix works only for an appended class, and gave corrected labels the wrong
class (journal/bug-corrected-labels-keep-old-size.md). Inferring the list from the file's remaining samples is untried.
