# Held-out samples as ranges of sequences

## Problem

Each model stored 96 hashes of readings, from which a start inferred its held-out rows. A model without them was assumed to
have held out the present blocks, which reported 100 for a true 65 (`bugs/upgrade-keeps-inflated-score.md`).

## Options

| option | outcome |
| --- | --- |
| A column `is_held_out` in the table of samples | Not built. The blocks depend on the buffer's rows, which the store does not know, and a second transaction would have to precede each round. |
| Ranges of sequences in each model's arrays | Not built. Each candidate would have its own copy, and a new encoder would lose it. |
| One checkpoint record with ranges of sequences | Chosen. It is committed with the encoders that trained, and has about one range for 400 buffered rows. |

A deletion inside a block, while the node is stopped, used to end the scoring of that whole block. It now removes only the deleted rows.

## Earlier releases

Counting every upgraded sample as trained would leave each fleet with an archive of labels without a score for ever. It was
wrongly believed that a model of 0.1.0 cannot be recognised after a further upgrade: its encoders keep `format_version` 1.
So `migrations/held_out.py` keeps the held-out rows unless one of these holds:

- A trained, retained or pinned model has `format_version` 1.
- Samples were deleted or relabelled under 0.2.0 or 0.3.0.
- The node comes directly from 0.2.0 or 0.3.0, and its buffer omits samples between others. Those releases chose other rows, and so other blocks.
- None of 0.4.0's hashes matches, as after a change of sensors together with the upgrade.

## Cost

Those nodes have no score, and no rows on which to compare models, until later samples fill a block: about 400 on average.
A `validation_file` replaces both. A node that joined a fleet of version 1 after 0.1.0 is treated the same, without need.
