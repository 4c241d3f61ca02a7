# `ingest` prints a file's terminal escape sequences

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested guards
- Tests: `tests/cli/test_terminal_escapes.py`

## How it showed

A CSV heading and the name of an `.npz` member reached the terminal unchanged, in the note on ignored columns and in an error.

## Cause

Both messages quoted the name without `repr`.

## Fix

The note and every command's error line escape unprintable characters.

## Cost

None: printable text is unchanged.
