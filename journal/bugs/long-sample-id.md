# A file of 3.5 kB takes 1.4 GiB of the trainer's memory

- State: fixed
- Rank: 3
- Scripts: `long_sample_id_exhausts_trainer_memory`
- Found by: an independent model that tested guards
- Tests: `tests/runtime/test_oversized_values.py::test_long_byte_string_id_is_refused_without_a_cast`

## How it showed

One byte-string id of 3 MB raised the peak RSS by 1,487 MiB before its refusal.

## Cause

NumPy's cast to text allocates a buffer of 128 items.

## Fix

Each id is decoded by itself. The script now gives 11 MiB.

## Cost

None.
