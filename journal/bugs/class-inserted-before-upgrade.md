# A file from before a class was inserted under an earlier release is not recognised

- State: fixed
- Rank: 2
- Promises: P89, P91
- Scripts: `upgrade_inserted_class_restores_deleted`, `appended_class_restores_wrong_labels`, `inserted_class_misses_relabelled_rows`
- Found by: an independent model that tested upgrades
- Tests: `tests/storage/test_earlier_classes.py`, `tests/storage/test_earlier_classes.py`

## How it showed

31 of 50 rows were stored again, 7 deleted ones included. With ids, the file was refused. If the node had not run since the
insertion, a file from after it was refused instead.

## Cause

Those releases stored labels by index and kept only the class list of the last commit, so the other labels' classes are unknown.

## Fix

A row is looked up with each index that its class can have had, among the samples and the tombstones. The index that finds
most is that of the class (`storage/legacy_classes.py`), so this also works for a file that was deleted whole. Labels from
after the last commit are hashed with the configured classes.

## Cost

Every ingest into such a store tries two or more labels for each row. In a file's first ingest after the upgrade, a label that
was corrected to a neighbouring class can look like a shifted index. The row then updates its sample's label, or is skipped
with a note if that was deleted; `--restore-deleted` stores it. Deleted rows of a single shifted class,
sent without any other row of their file, count as corrected and are stored. Classes that were also reordered under the earlier release
are not traced.

## Attempts that failed

Taking the earlier list for a prefix works only for an appended class, and gave corrected labels the wrong class
(journal/bugs/corrected-labels-keep-old-size.md).
Believing every shift skipped corrections to an appended class, and then restored the wrong labels
(`appended_class_restores_wrong_labels`). Stored samples of one class confirm nothing either
(`partly_deleted_correction_restores_wrong_labels`). Unless those of two have shifted, a sample now matches both classes.
A deleted one does until a later file corrects it (`two_appended_classes_restore_wrong_labels`). The first
version also missed samples that were relabelled to the new class, and shifts in two tasks (`inserted_class_misses_relabelled_rows`).
