# An encoder whose last layer starts at zero answers at chance

- State: fixed
- Rank: 2
- Promises: P104
- Scripts: `zero_initialised_output_never_learns`, `zero_final_norm_never_learns`
- Found by: an independent model that tested the clients and connectors
- Tests: `tests/model/test_answer_paths.py::test_encoder_trains_and_all_paths_give_the_same_answers`

## How it showed

A ready node scored 11 in place of 91.

## Cause

All embeddings were 0, so the heads were too, and gave no gradient.

## Fix

A matrix of zeros that makes all embeddings equal gets PyTorch's default initialisation.

## Cost

Initial weights must not change in an existing fleet, so this needs `format_version = 4`.

## Attempts that failed

The first fix missed a last normalisation layer with a weight of zeros.
