# A model that is exported after a deletion holds the deleted positions (K18)

- State: fixed
- Rank: 2
- Promises: P87
- Scripts: `deleted_readings_stay_in_checkpoint`
- Found by: the journal
- Tests: `tests/runtime/test_erasure.py::test_pinned_model_with_sketches_of_deleted_samples_is_not_exported`

## How it showed

The kernel centres of an export were all 100 deleted positions.

## Cause

The checkpoint's heads keep their sketches until they are refitted, and a pinned model's until `unpin`.

## Fix

The manifest records the first round that was fitted after the latest withdrawal. `export` refuses an earlier model that
has kernel heads, and names the remedy. A failed erasure is now retried (journal/bugs/erasure-failures.md). The sketches
stay in `node.sqlite` itself until that commit or `unpin`, as P87 states.

An earlier release did not record when samples were withdrawn, so a model that it had pinned was still exported
(`upgraded_pin_exports_deleted_readings`). The migration now takes every earlier model to predate the withdrawals, if there are any
(`tests/storage/test_migrated_pins.py`).

## Cost

A stopped node must run for a round between a correction and an export.

## Attempts and alternatives

Removing the kernel heads from the checkpoint or from the export would give one round two models (P29, P37). It was not
built.
