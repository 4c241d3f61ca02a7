# Without ids, a new file that could be a version of an earlier one loses its equal rows

- State: fixed
- Rank: 3
- Promises: P103
- Scripts: none
- Found by: the journal
- Tests: `tests/storage/test_sources.py`

## Resolution

Files are no longer aligned. Such a file is refused whole, and the message names the option that resolves it
([sample keys](../sample-keys.md)).

## How it showed

After a file with the readings 1, 1, 2, one with 1, 3, 4 stores two rows.

## Cause

The second file is also what remains of the first after an edit.

## Fix

None is possible. Two days can give files with the same bytes, and the node must store the second (P103) but skip a
repeat of the first (P91). The same holds for a grown, trimmed or edited file (P89).

Within a version, new rows are lost in the same way if they equal removed or edited samples next to them. At an edge of
a file that had only grown, they are stored unless they look like a changed copy of those (journal/bugs/replaced-end-loses-rows.md).

Samples from before 0.4.0 or from an export do not say which file they came from. If a file has a row that equals such a
sample, and that sample was corrected or an earlier release removed any sample, all equal rows count as one, as in 0.3.0.
Otherwise a discrete file that an earlier release had partly merged with another is stored whole at its next ingest. The
store then also holds the few rows that it had added, which a new file would equal as well.
