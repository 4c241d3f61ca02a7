# Reading sample files by declared types

## Problem

The readers chose a column's type from its cells and its array from the start of its heading. With exit status 0 they
inverted `["yes", "no"]`, dropped a class named `none`, sorted `blockage_0.25` after `blockage_0.5`, took `beam_width` for
the beam, ignored a Parquet tensor's permutation, lost 990 of 1,000 rows behind an open quote, and stored a half-written line.

## Decision

Each array has a `ColumnType`: its kind, row shape, class names and horizons. Class names reach `convert_labels` as text.
Suffixes must name each value of the shape exactly once, or the file is refused with the `--columns` option to use.

## A last line without a line end

`0.5,1` may be complete, as some spreadsheets save it, or the start of `0.5,17`.

| option | complete file | growing file | verdict |
| --- | --- | --- | --- |
| Store it (before) | right | wrong label | |
| Skip it with a note | loses a row with status 0 | right | rejected |
| Use the file's age | right if old | wrong after a logger's crash | a guess; rejected |
| Store it, and replace it on the next ingest | right | wrong until then, or for ever after a crash | rejected |
| Refuse, with `--growing` to skip | an error | right | the first version |
| **Refuse only if a longer valid cell starts with it** | right for class names, flags, lists and 29 of 32 beam indices | right | chosen |

A last cell that is a real number is still refused.

## Other choices

- `csv.reader(strict=True)` finds a quote that is open at the end of the file, but not two stray quotes that join rows.
  The reader instead refuses a cell of several lines that holds as many delimiters as a row.
- A short row was padded with missing values. It may have lost a middle cell, so it is now refused.
- Taking any bracketed text as a unit made `speed (limit)` the label. Units are now a fixed list.
- Infinity stays an error. Treating it as missing would silently discard every frame in dB that has one empty bin.
- A generator of file variants (separators, titles, totals, number formats) gave 184 variants of two sample files and an
  inventory. It found one silent misread, a row of units that held only dashes, and the refusal above.

## Ragged rows and MATLAB shapes

Release 0.4.0 accepted a row with a surplus or an absent cell unless its values suggested a shift. Five rounds of patches still left
three layouts that were stored shifted, and one valid layout that was refused. Every row must now have the header's number of cells.
The cost is that files which omit an empty last note, or end only their data rows with a delimiter, are refused with the remedy.
The latter cannot be told from R's row names before an empty last column.

`pyarrow.csv` with declared options was not adopted, because it would lose titles, totals and decimal commas, which work.

The MATLAB reader removed all axes of size 1, and then guessed whether the file had one sample. Each variable's original shape now gives
the sample counts that fit `input_shape`, and their intersection decides. If two remain, the file is refused until it has an `id`.
Guessing from the labels alone would misread one cloud with a row of powers.

## Padding

Rows of different lengths stay ragged from the file to the store, and an archive packs them. The export of 500 short clouds
and one of 120,000 points fell from 688 MiB to under 2 MiB. Sending them raises the client's peak memory by 4 MiB, and the
node's by 131 MiB including its training. Small archives are still padded, because programs read exports by name.

`python -m benchmarks.ingest_speed` times `ingest`. Before this change, on one x86-64 server core, 100,000 positions took
4 CPU seconds (5 from CSV), and 5,000 frames of 224 px took 14 seconds and 800 MiB.
