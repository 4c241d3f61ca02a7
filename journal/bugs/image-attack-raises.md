# The attack on image encoders raises an exception

- State: fixed
- Rank: 3
- Promises: P15
- Scripts: none
- Found by: a model that repeated the privacy attacks
- Tests: `tests/benchmarks/test_reading_privacy_review.py::test_image_decoder_reads_the_updates_of_a_factorised_layer`

## How it showed

`python -m benchmarks.reading_privacy.review --situation images` raised `StopIteration`, also in 0.3.0. So the default
CNN of that release had never been attacked.

## Cause

The attack looked for a matrix with one column for each feature. That layer has since become a product of two factors.

## Fix

It unmixes the inputs of the reduced factor, which are the mixed planes of the feature map.

## Cost

None.

## Attempts that failed

None.
