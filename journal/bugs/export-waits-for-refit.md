# After a deletion, a stopped node or a pinned model cannot be exported

- State: a limit, stated in docs/reference/models.md: After a deletion or relabelling, `export` refuses a model that was pinned before it until `unpin`.
- Rank: 3
- Promises: P148
- Scripts: none
- Found by: a model that reviewed the changed promises
- Tests: `tests/runtime/test_erasure.py::test_stopped_node_is_exported_after_a_deletion_without_the_deleted_samples`

## Resolution

For a stopped node, `export` refits the heads itself and says that the file differs from the stored round. A pin names one exact model, so it is still refused.

## How it showed

`export` fails with the remedy. Release 0.3.0 wrote the file, with the deleted readings in it.

## Cause

The stored model's kernel centres are readings of its samples.

## Fix

None is possible while an export is the served model (P29). A file with the centres reveals the deleted readings (P87),
and one without them is another model under the same round (P37).

A refit of a pinned model would also learn the samples against which the operator may have pinned it.
