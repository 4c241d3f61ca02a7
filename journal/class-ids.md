# Labels are stored by class id

## Problem

A label was a vector in the order of its task's `classes`. When that list changed, a node inferred which name had become which, and permuted its stored labels.
A node can miss any number of lists, through a lost manifest, a draft, a canary, a reverted trial or an old backup. So the inference gained a published history, a file of drafts,
keys that differed between stores, and their translation in the corrections file. That bred 51 bugs, of which five were open, and a wrong inference trained labels as another class.

## Decision

A label names its classes by id, and [a renaming is declared](../docs/operations/classes.md). A stored label means the same in every store, backup and record, so nothing has to be translated, and a read applies only the present definition.

| question | chosen | rejected, and why |
| --- | --- | --- |
| The stored form | The ids and values of the classes above 0 | A vector and a list of ids for each store: it is smaller for dense probabilities, but two stores of one node get different lists, which is what the old translation was for. |
| Earlier rows | Not rewritten. The manifest records the ids of each size of vector. | Rewriting them needs room for all samples in the write-ahead log. |
| The id of a class that was renamed before the upgrade | Its name at the upgrade | Its first published name, which `upgrade` would write into `class_ids`. That also suits a node that has missed a manifest, but each such fleet needs a step on every machine, and stored manifests need the entry added when they are read. |
| A forgotten declaration | A class can have several ids | One id: the labels from before and after the mistake could never train together. Several ids also merge classes. |
| The id of a merged class's new labels | A compound of all its ids | The first id, which was built first. An independent test showed that undoing the merge then made all those labels, and every export's, that one class. A column for each id in exports would still mislabel new rows. |
| A row that names one part of a merged class | That part's id. The batch carries it beside the vector, as the text array `TASK:class_id`. | The compound id, as first built: after a split, 70 of 107 labels of one node no longer trained. Wider vectors would have reached the trainer. |
| Classes without names | The id is the index | An id that includes the count. It would keep the old rule, that labels stop training when the count changes, but appending one class would need a declaration for every other. |
| Where `class_ids` stands | In the task's `arguments` | A field of the task. As an argument it refits the heads like any other, and release 0.5.1 refuses it. |

The first migration used only the store's own lists and the published history. A comparison with release 0.5.1 showed that this loses an unpublished renaming for a backup from before it,
which that release had read from the corrections file's header. A node now keeps the header and the history in `identity.key.classes.json` at its first start.

## Checks

- `tests/control/test_class_ids.py` runs a plain model beside the real commands, manifests and store: 42 cases of earlier bugs, and random steps, of which 8 seeds run in CI and 60 others passed once. The seven cases that were expected to fail pass, with their renamings declared.
- `tests/compatibility/test_class_stores.py` opens 13 nodes whose classes release 0.5.1 has changed, and compares the trained classes with that release's: as stored, after a restore, and after a wipe.
- Three planted bugs fail 28, 16 and 26 of the model's then 48 tests: ignoring `class_ids`, omitting the refusal, and reading an unlisted id as the first class.
- The same comparison with 0.5.1 ran on random sequences of changes (`create_class_stores.py ARCHIVE 500`), with five outcomes each. Seeds 0 to 199 showed one gap, labels of a size that had no list, which is fixed.
  On seeds 200 to 499, 1,492 of 1,500 outcomes were equal. In the other 8, release 0.5.1 disagreed with its own store after the restore or the wipe, and this release agrees with that store.
- `benchmarks.fleet_upgrade.areas` upgraded four real nodes of 0.5.1 in two areas, with a renaming before and one during the upgrade, and then restored a backup from before both. With seeds 1 and 2, all samples and labels stayed, and no node lost over 0.5 points.

## Cost

`benchmarks/class_changes.py`, seeds 1 to 3, alternately with 0.5.1, on two cores of a busy machine. The seconds are those of whole commands, which include the interpreter's start. The new sample keys contribute to the ingests and the sizes.

| store | release | MiB | ingest | repeated ingest | list | export | export over HTTP | export after a reordering | ready after a reordering |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100,000 rows, 10 classes | 0.5.1 | 29.8 | 10.5 to 10.9 | 12.2 to 12.6 | 6.5 to 8.4 | 8.2 to 8.6 | 8.0 to 8.4 | 11.8 to 13.1 | 11.9 to 12.2 |
|  | now | 24.4 | 8.3 to 8.6 | 12.1 to 14.5 | 7.1 to 8.3 | 8.5 to 9.6 | 6.9 to 9.2 | 8.2 to 9.4 | 7.6 to 9.1 |
| 20,000 rows, 1,000 classes | 0.5.1 | 85.5 | 10.8 to 12.1 | 11.4 to 11.5 | 8.3 to 9.3 | 5.2 to 5.5 | 5.1 to 6.2 | 11.3 to 12.5 | 13.6 to 16.9 |
|  | now | 4.9 | 5.3 to 5.6 | 5.7 to 6.9 | 8.5 to 8.9 | 5.1 to 5.3 | 4.7 to 5.6 | 5.2 to 5.5 | 12.3 to 13.2 |
| 20,000 rows of 200 probabilities | 0.5.1 | 22.0 | 7.0 to 7.9 | 6.9 to 7.8 | 4.8 to 5.4 | 4.5 to 5.1 | 4.9 to 5.0 | 7.1 to 7.6 | 10.5 to 11.1 |
|  | now | 60.3 | 6.4 to 6.5 | 7.6 to 8.3 | 6.6 to 6.9 | 8.1 to 8.9 | 7.5 to 9.2 | 7.4 to 8.8 | 11.3 to 12.6 |

Labels with many probabilities above 0 are the loss: they take 2.7 times the space, which counts against `storage.sample_limit_bytes`, and their export is 1.6 to 1.9 times slower.
Caching each set of ids' order cut that export from about 10 s. Compressing a label's ids would recover part of the space, and was not built.

## Reproductions

None needs a declared twin. `missed_manifest_renames_removed_class`, `added_class_restores_deleted_samples`, `new_classes_discard_earlier_samples`, `upgrade_step_loses_samples` and the three `old_client_*` pass unchanged.
`equal_rows_of_two_files_are_merged` stops at its setup, [as it has since 0.5.0](release-0.5.0.md).

## Code for old programs and mixed fleets

No link comes up between protocol versions, so only the operator's commands can meet a node of another release.

| code | verdict |
| --- | --- |
| The report's separate field for rollbacks, a manifest's `is_promoted`, and the copy of each grouped key under the node's id | Deleted. Only 0.5.0 read them. A stored manifest that has them is still read. |
| The client's and the commands' fallbacks for fields that 0.5.0 lacks | Deleted. `publish` and `rollout` refuse a `--via` node of another manifest format. |
| Old clients' digest ids, and the return to 0.5.0 | Deleted with the old sample identity. |
| The status 410 for a client of 0.4.0 | Kept, at 4 lines. It keeps no program running: without it, that client silently loses rows. |
| Status fields that `status --fleet` does not require | Kept. The command polls both releases during an upgrade. |
| `Tally.restorable_order` | Kept. It was added for 0.5.0, but also applies if a holder on another branch names a later target. |

Manifests are now signed under another prefix, which 0.5.1 refuses. Signatures under the first prefix stay valid, since nodes and fleet directories have stored them.

## What remains

- A design review had expected a net saving of 600 lines for classes and 400 for old programs. Classes saved about 220, since the migration takes 320. The deletions for old programs outside the storage saved about as much as the new manifest format added.
- A node that misses the last renaming of 0.5.1 and is then upgraded keeps the earlier name as the id. Its labels of that class stop training until `class_ids` lists it, or train as another class if that name was reused. The changelog has the step.
- A store from before 0.5.0 that has never committed a model records no classes, so its labels get those of the node's configuration at the upgrade.
- An export during a merge has one column for the merged class, so only a backup keeps its parts apart.
- Only the node's log and `samples list` show unlisted labels. The status and the fleet's summary could count them.
