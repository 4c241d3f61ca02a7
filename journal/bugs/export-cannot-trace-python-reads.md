# `export` writes no file for an encoder that reads a size or a value in Python

- State: fixed
- Rank: 3
- Promises: P148
- Scripts: `export_refuses_common_idioms`, `export_breaks_int_as_dtype`, `export_changes_type_is_int`, `exported_untaken_branch_raises`, `export_int_guards_lengths`, `export_refuses_random_point_sampling`, `export_without_probes_raises`
- Found by: an independent model that tested the fixes for user code
- Tests: `tests/model/test_exported_branches.py`

## How it showed

`export` exited with status 2 for writes to `weight.data`, for `max_pool1d(x, x.size(2))` on a variable length, and for
`int(x.shape[0])`.

## Cause

A graph has one code path, and `int` ties a size to the example's.

## Fix

A real pass applies the weight constraints before tracing, and the pooling becomes a reduction. In the user's files, `int` is
replaced with a type that leaves a size symbolic. A branch on a value is traced once for each path, and the graph selects one result.
The program's answers are compared with the module's before the file is written.

## Cost

The file computes every path. Code that no graph can hold [remains open](export-needs-tensor-code.md).

## Attempts that failed

A plain function in place of `int` would break `isinstance(x, int)`.

Replacing `int` in every export broke `mask.to(int)`, and silently changed `type(x) is int`. It is now replaced only if
tracing fails without that. A lookup that a branch guards raised on the path that was not taken, so such an encoder is
refused.

With a variable length, that order left a guard on the length, so the replacement is tried first there. Each attempt is
checked on random readings too.

That check refused an encoder that samples at random, and now applies only to repeatable outputs.

Skipping the comparison for random outputs at first raised `IndexError` if every probe was random.
