# Another node's export collides with a recording of the same path

- State: fixed for new sources; open for those of 0.5.0
- Rank: 3
- Scripts: `export_of_other_node_collides`, `export_collides_after_wipe`
- Found by: an independent model that tested the operator's tools
- Tests: `tests/storage/test_earlier_files.py::test_export_fills_a_node_with_another_recording_of_the_same_path`, `tests/storage/test_earlier_files.py::test_file_continues_the_source_in_an_export_of_release_0_5_0`; expected to fail: `tests/storage/test_earlier_files.py::test_export_fills_a_node_whose_recording_of_the_same_path_is_from_release_0_5_0`, `tests/storage/test_corrections.py::test_recordings_with_equal_first_readings_get_different_ids_over_a_wipe`

## How it showed

Two nodes had ingested different recordings from one path. One's export was refused by the other, or skipped whole if that had deleted its own recording.

## Cause

A first source's id was a hash of its name alone, and an export passes it on in its ids.

## Fix

A new source's id also depends on the node's id and fleet, and a path's on the readings of its first row. The latter separates the recordings of one path before and after a wipe, whose collision an independent model that tested the clients showed (`tests/storage/test_corrections.py::test_export_from_before_a_wipe_fills_a_store_with_another_recording_of_its_path`). A store that has the first row of the earlier id, from an export, continues under that.

## Cost

Sources that 0.5.0 created keep their ids, and can still collide. So can two recordings of one path before and after a wipe, if their first readings are equal, or if the later one is ingested before it reaches a corrected row of the earlier.
A file is no longer recognised as the source of another node's export, and needs `--equal-rows=skip` there.
