# A model that is published before its programs flags every row as out of distribution

- State: fixed
- Rank: 2
- Scripts: none
- Found by: an independent model that checked recorded histories (load seed 9101, rule I26)
- Tests: `tests/runtime/test_publisher.py::test_model_that_is_published_before_its_programs_has_its_outlier_references`, `tests/runtime/test_model_repository.py::test_stored_model_keeps_the_outlier_references_only_for_the_same_readings`

## How it showed

On busy cores, a restarted server flagged all 13 ordinary rows from round 40 to 60, and none of the 107 others. The model of round 54 flagged them at round 59.9, and not at 64.2, which fits a late compilation.
The record does not say which publications had a file, so that link is an inference. The first test shows the mechanism.

## Cause

The sketches of the samples were in the file of the programs. A model whose compilation exceeded its timeout, as after a deletion, had no file. A new server then had no references, and an older one kept those from before the deletion.
The server also kept its references after a change of `input_shape`, and after the model had ended for a restored disk.

## Fix

Such a model gets a file with only the sketches. The server discards its references when a model ends, or a sensor or its shape changes.

After any other reload it keeps them until the first commit, where the manual said that the flag is true. They are those of the same samples one commit earlier, so the flag is as right as in any round. A flag of true would make radios sweep all beams after each publication.

That sentence did not hold in 48160976, the only release with the flag. We reloaded a real node of it, held its first job, and asked for 20 ordinary rows.
It flagged none if a client had asked for the flag before the reload, and all 20 otherwise.

## Cost

The trainer's event loop selects the reference rows of a model whose compilation is late. That was not timed.
