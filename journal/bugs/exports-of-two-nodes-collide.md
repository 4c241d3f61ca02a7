# Another node's export collides with a recording of the same path

- State: fixed; ids that still collide are refused with a remedy
- Rank: 3
- Scripts: `export_of_other_node_collides`, `export_collides_after_wipe`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/storage/test_earlier_files.py::test_export_fills_a_node_with_another_recording_of_the_same_path`, `tests/storage/test_earlier_files.py::test_file_continues_the_source_in_an_export_of_release_0_5_0`, `tests/storage/test_earlier_files.py::test_export_with_the_ids_of_another_recording_is_refused_and_fills_the_node_without_them`, `tests/storage/test_corrections.py::test_export_with_the_ids_of_a_recording_after_a_wipe_is_stored_without_them`

## How it showed

Two nodes had ingested different recordings from one path. One's export was refused by the other, or skipped whole if that had deleted its own recording.

## Cause

A first source's id was a hash of its name alone, and an export passes it on in its ids.

## Fix

A new source's id also depends on the node's id and fleet, and a path's on the readings of its first row. The latter separates the recordings of one path before and after a wipe, whose collision an independent model that tested the clients showed (`tests/storage/test_corrections.py::test_export_from_before_a_wipe_fills_a_store_with_another_recording_of_its_path`). A store that has the first row of the earlier id, from an export, continues under that.

Sources that 0.5.0 created keep their ids, and two recordings of one path can have equal first readings before and after a wipe. A row that has a source's id with other readings is therefore refused, also if that sample is deleted.
The message names `--columns id=`, which stores the export as a source of its own. The node cannot do that itself: an export in which the user has edited readings is the same input, and storing that would undo a deletion.

## Cost

An edited export of deleted samples is refused, where its rows were skipped. `--restore-deleted` still restores them.
A file is no longer recognised as the source of another node's export, and needs `--equal-rows=skip` there.
