# An encoder with dropout in evaluation mode is enrolled, and answers at random

- State: fixed for PyTorch's dropout; open for an encoder's own random masks
- Rank: 3
- Scripts: none
- Found by: an independent model that tested models, as a lead
- Tests: `tests/model/test_required_declarations.py::test_dropout_in_evaluation_mode_is_refused_but_stops_no_running_node`
- Expected to fail: `tests/model/test_required_declarations.py::test_encoder_with_a_random_mask_is_refused_or_gives_equal_answers`

## How it showed

An encoder called `F.dropout` without `training=self.training`. It passed `enroll`, and one model version gave different answers to one request.

## Cause

Every probe of an encoder restores the random generator, so its passes agreed.

## Fix

`enroll` and `publish` refuse an encoder that draws a dropout mask in evaluation mode, also in an attention. Other random numbers stay allowed.

## Cost

A fleet with such an encoder keeps running, but must correct it before its next `enroll` or `publish`. An encoder from before 0.5.0 is not checked.

## What remains

The check notices only the operator `bernoulli_`, so a mask from `torch.bernoulli` or `torch.rand_like` passes. In-process, with half of the features masked, one model gave another best beam for 23 of 100 repeated rows of variable length.
With a fixed length, the answers were equal: the head on the readings alone had taken over. No fix has been tried.
