# As process 1, a starting node ignores SIGTERM

- State: fixed
- Rank: 3
- Scripts: `container_ignores_early_sigterm`
- Found by: an independent model that tested situations from public bug reports
- Tests: `tests/cli/test_node.py::test_first_process_of_a_container_ends_on_sigterm_during_its_start`

## How it showed

A container's node that got SIGTERM during its start went on to serve.

## Cause

Linux discards an unhandled signal for process 1, and the handlers came after the imports and the store.

## Fix

As process 1, the command first installs a handler that exits with 0.

## Cost

A signal during the start of Python and the import of the command line, about 0.2 s, is still discarded.
