# Review of sample files and users' code

A second model, which wrote none of the readers, wrote files and modules from the user docs. Files went through `ingest`,
`samples relabel`, `samples delete` and `samples export`, and the exported values were compared with the written ones.
Modules ran in node processes, with an ingest while running, a `SIGKILL`, a restart and `evaluate`. The label was a
reading's first coordinate, and predictions were compared with it, alone and in batches.

| tried | count | kinds |
| --- | --- | --- |
| Files | 103 | CSV from pandas, NumPy, R, spreadsheets and loggers; Parquet; MATLAB 5; NPZ; repeated ingests after growth, deletion, relabelling and a new task |
| Encoders | 16 | Packed LSTM, masked attention, loops and branches on values, NumPy calls, batch normalisation, `squeeze()`, writes to the input; on some rows an exception, a NaN gradient, `None`, or another shape or dtype |
| Adapters | 7 | Integer results, writes to the input; on some rows an exception, infinity, an array, or another shape |
| Tasks | 8 | Python control flow, writes to the input, metrics that are no numbers; on some rows an exception, 1e30, or another shape |

No node died.

## Findings

| finding | result before | now |
| --- | --- | --- |
| An encoder ends in `squeeze()` | Status 200 with 2.85 for 0.1 and 5.0 for 0.7, in requests of one row only | The axis is restored |
| An adapter gives another shape for 1% of rows | 385 of 400 readings failed, because the whole batch was cached | The input stage checks the shape, so bisection finds the rows |
| `compute_targets` gives more columns for some rows | Every request of the task failed | Single rows decide the size, and only the others are lost |
| `compute_targets` gives (targets, rows) (found by reading) | Reshaped, so rows trained on other rows' targets | Computed row by row |
| A table of corrections for two tasks has empty cells | The stored labels were removed with status 0 | Refused |
| One-hot columns named by class, as from `get_dummies` | Refused; with classes `["2", "1", "3"]` read in numeric order (found by reading) | Read by name; refused if names and indices disagree |
| A first column holds `average` or `sum` (found by reading) | The row was dropped with a note | Skipped only at the end of the file, and otherwise refused |
| A logger writes `07` and is read after the `0` (found by reading) | Stored as beam 0 | Refused if another cell of the column starts with the last one |
| Parquet structs, and timestamps as ids | Refused | Read |
| An `.npz` with a pickled array | Refused without its name | Named |

Left as they are:

- Without ids, a row whose empty label is filled in later is stored again, and equal rows of two files are one sample.
  Any other rule would be a guess about which rows are the same. docs/reference/data.md says so.
- Cells such as `[1. 2.]` and `(1, 2)` are refused. NumPy's form has rounded or omitted values, and `(1,234)` is also a
  negative number in spreadsheets. Record arrays, UTF-16, gzip and directories of Parquet files are refused too.
- `evaluate` stops with the cause at a row on which an encoder fails. Leaving the row out would raise the score.
- A node with two sensors predicts poorly from only one of them in its first rounds. For labels from -1 to 1 and one seed,
  the RMSE is 0.5 to 0.7 in round 3, 0.06 in round 16 and 0.03 in round 101, against 0.01 from both. Before this
  release it was 0.33 in round 4, 0.10 in round 16 and 0.04 in round 101.

## A last line without a line end

A complete file that ends in `0.5,1` has the same bytes as a growing one that will end in `0.5,17`, so no reader can both
accept the first and never store the second. The file's age does not separate them: a buffered logger stops in the middle
of a line for minutes, and after a crash for ever. The refusal stays, because it names the cause and both remedies, and
because it is limited to cells that can still grow. journal/sample-files.md has the other options.

## The status of a long deletion

| option | verdict |
| --- | --- |
| 200 after 5 s, spaces, and `error` in the body | A program that checks the status takes a full disk for success. Removed. |
| Silence until the end, and a longer client timeout | The listener closes a connection that has sent nothing for 75 s, and released clients stop at 30 s. |
| `102 Processing` | Python's `http.client` takes it as the final status. |
| **`100 Continue` every 15 s** | HTTP/1.1 clients must skip it, it resets both timeouts, and the final status is the true one. |
