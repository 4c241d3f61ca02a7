# An interrupted enroll leaves an empty secret

- State: fixed
- Rank: 3
- Promises: P123
- Scripts: `interrupted_enroll_leaves_empty_secret`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/cli/test_credentials.py::test_failed_write_leaves_no_secret`

## How it showed

After ENOSPC, an empty key stopped every later `enroll`, and an empty token was kept.

## Cause

The file was created under its final name before it was written.

## Fix

A secret is written to a temporary file and then linked, and an empty one counts as missing. The script injects its
fault at the final name, which is no longer written, so only the test exercises the failed write.

## Cost

The fleet directory must support hard links.

## Attempts that failed

None.
