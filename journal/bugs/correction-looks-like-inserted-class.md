# A label that is corrected to a class added before 0.4.0 can be taken for the old one

- State: fixed
- Rank: 3
- Promises: P89
- Scripts: none
- Found by: an independent model that tested the fix for journal/bugs/class-inserted-before-upgrade.md
- Tests: `tests/storage/test_earlier_classes.py`

## Resolution

Files are no longer aligned. Such a file is refused whole, and the message names the option that resolves it
([sample keys](../sample-keys.md)).

## How it showed

Deleted vans that were sent again as trams were skipped with a note. Stored ones took the new label, and lost it when the
original file was repeated. With corrections to two classes, they were stored with both labels.

## Cause

The store knows that the rows had the third of three classes, and that the list is now car, bus, van, tram.

## Fix

A deleted row is now stored with the inserted class if it was sent with its own class after the upgrade, and most stored
samples of that index in its file still have that class. In 700 random sequences of whole and partial files, that stored
136 corrections in place of 128. Before and after, 27 deleted rows returned with their old label. In nearly all
of those, the correction came before the original, which then looks like a correction of it.

For a first ingest, no fix is possible. The same store and file arise if the rows were always trams and van was inserted,
and they must then stay deleted. Skipping them gives a note, can be undone, and reveals no deleted reading.

## Attempts that failed

Trusting a shift that two classes show restored deleted rows (`two_appended_classes_restore_wrong_labels`).
Taking the earlier list for a prefix did so after an insertion (`upgrade_inserted_class_restores_deleted`).
A refusal was not built: it would also refuse the unchanged file, which the upgrade asks for (P91).
