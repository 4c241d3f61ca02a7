# A wiped node can overwrite the copy of its earlier models before they return

- State: fixed
- Rank: 3
- Promises: P63
- Scripts: `wiped_node_overwrites_member_backup`
- Found by: an independent model that tested [the fix for wipes](wipe-erases-earlier-models.md)
- Tests: `tests/node/test_slot_backup.py::test_members_return_to_a_wiped_node_that_starts_cut_off`, `tests/node/test_slot_backup.py::test_restored_disk_gets_the_member_that_it_lacks`, `tests/node/test_slot_backup.py::test_members_stay_and_train_on_samples_that_return_in_two_parts`

## How it showed

A node with 120 samples lost both earlier models, and about 1 point, if it started cut off after a wipe or got its samples in two parts.
After the restore of a disk that had only the first model, the second did not return.

## Cause

The copy was discarded once the node had any member, even one from a log of its own or from the restored disk. Restored members took the
label counts of the first samples, so the others counted as doubled labels.

## Fix

The members that a wiped or restored disk lacks are pending, and its checkpoint names them. The file does not change meanwhile. They
displace the node's own once its logs descend from them. They are discarded if it is in sync with other logs and has members of its own,
or after many withdrawals. A restored member keeps its label counts, and its stepped weights train again as the samples return.

The script requires the same members 20 rounds later, but its fleet also replaces members without a fault, when the current model's
leave-one-out error has fallen. It did so in one of two runs without a restart. That is how a restored disk's own model vanished, 16
rounds after the node was ready. So the script still fails in some runs:

| case | runs that pass | traced runs in which both models returned |
| --- | --- | --- |
| `partition` | 4 of 5 | 4 of 4 |
| `two_files` | 1 of 1 | not traced |
| `restore` | 2 of 6 | 5 of 5 |

## Cost

A node whose log is lost does not back up its new members until it is in sync. Members from the time in which it was cut off are dropped.
