# Labels are stored by class id

## Problem

A label was a vector in the order of its task's `classes`. When that list changed, a node inferred which name had become which, and permuted its stored labels.
A node can miss any number of lists, through a lost manifest, a draft, a canary, a reverted trial or an old backup. So the inference gained a published history, a file of drafts,
keys that differed between stores, and their translation in the corrections file. That bred 51 bugs, of which five were open, and a wrong inference trained labels as another class.

## Decision

A label names its classes by id, and [a renaming is declared](../docs/classes.md). A stored label means the same in every store, backup and record, so nothing has to be translated, and a read applies only the present definition.

| question | chosen | rejected, and why |
| --- | --- | --- |
| The stored form | The ids and values of the classes above 0 | A vector and a list of ids for each store: it is smaller for dense probabilities, but two stores of one node get different lists, which is what the old translation was for. |
| Earlier rows | Not rewritten. The manifest records the ids of each size of vector. | Rewriting them needs room for all samples in the write-ahead log. |
| The id of a class that was renamed before the upgrade | Its name at the upgrade | Its first published name, which `upgrade` would write into `class_ids`. That also suits a node that has missed a manifest, but each such fleet needs a step on every machine, and stored manifests need the entry added when they are read. |
| A forgotten declaration | A class can have several ids | One id: the labels from before and after the mistake could never train together. Several ids also merge classes. |
| Classes without names | The id is the index | An id that includes the count. It would keep the old rule, that labels stop training when the count changes, but appending one class would need a declaration for every other. |
| Where `class_ids` stands | In the task's `arguments` | A field of the task. As an argument it refits the heads like any other, and release 0.5.1 refuses it. |

The first migration used only the store's own lists and the published history. A comparison with release 0.5.1 showed that this loses an unpublished renaming for a backup from before it,
which that release had read from the corrections file's header. A node now keeps the header and the history in `identity.key.classes.json` at its first start.

## Checks

- `tests/control/test_class_ids.py` runs a plain model beside the real commands, manifests and store: 40 cases of earlier bugs, and random steps. The seven cases that were expected to fail pass, with their renamings declared.
- `tests/compatibility/test_class_stores.py` opens 13 nodes whose classes release 0.5.1 has changed, and compares the trained classes with that release's: as stored, after a restore, and after a wipe.
