# Class and horizon columns are stored in another order

- State: fixed
- Rank: 1
- Promises: P94, P96
- Scripts: `wildcard_permutes_class_columns`, `other_horizons_read_as_indices`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/runtime/test_label_types.py::test_wildcard_follows_class_names_and_refuses_other_alphabetical_orders`, `tests/runtime/test_label_types.py::test_other_horizons_are_not_read_as_indices`

## How it showed

`--columns 'vehicle=type_*'` stored each car as a bicycle. Labels for 0.1 s were stored at 0.3 s.

## Cause

A wildcard accepted any headings that the file had in alphabetical order. `0.1` was read as the index (0, 1).

## Fix

A wildcard follows class names, and refuses other names of classes, and coordinates or complex parts out of order.
Horizons that differ from the task's are refused.

## Cost

None.

## Attempts that failed

None.
