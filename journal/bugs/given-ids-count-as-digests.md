# A user's ids are refused as the digests of an earlier client

- State: fixed
- Rank: 2
- Scripts: `user_ids_are_refused_as_digests`, `drive_ids_are_taken_for_digests`, `own_export_is_refused_after_wipe`
- Found by: an independent model that tested the fixes of storage, and one that tested those of upgrades
- Tests: `tests/storage/test_earlier_files.py::test_ids_that_only_have_the_form_of_digests_are_not_compared_by_readings`, `tests/runtime/test_files_without_ids.py::test_export_with_digest_ids_is_stored_although_a_deleted_sample_has_its_readings`

## How it showed

After one deletion of a recurring reading, each file with that reading and ids like `UUID_HEX-17` was refused. So was a wiped node's own export. No release had this bug.

## Cause

The check for clients before 0.5.0 applied to every id of the form `DIGEST-N`.

## Fix

It applies only if an id of the request is the digest of its row. A command on a stopped node skips it, and the current client passes `has_given_ids`.

## Cost

A node of 0.5.0 refuses that parameter, so the current client cannot send it ids of this form.
