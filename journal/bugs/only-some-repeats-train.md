# Only 256 repeats of a reading train, even if their labels differ

- State: given up: Only 256 repeats of one reading train, so its label frequencies are rounded to 1/256; in 0.3.0 all trained.
- Rank: 3
- Promises: P103
- Scripts: none
- Found by: an independent model that reviewed the changed tests
- Tests: `tests/data/test_buffer.py::test_all_repeats_with_differing_labels_train`

## How it showed

Of 900 and 400 rows with one reading and two labels, 256 train, in that proportion.

## Cause

It is the limit that keeps a [parked vehicle](parked-vehicle.md) from outweighing the drives. A receiver that holds its fix gives
equal readings with differing labels too.

## Attempts that failed

Without the limit, 4,000 such rows after 150 of DeepSense 6G scenario 1 took the score on unseen drives from 78.3, 78.0 and 77.3 to
69.8, 69.8 and 74.0, for three stops. After 600 rows of drives they cost 0.2 to 1.9 points.

A later attempt lifted the limit for a scene with differing labels, up to twice the repeats of the median reading. That keeps it for a parked vehicle, and the original test passed.
But the served frequencies were no better. With 7,000 rows of six states and four beams, after 8 rounds on seeds 701 to 703, their mean error was 0.16, 0.20 and 0.45% with the limit, and
0.62, 0.06 and 0.49% without it. The accuracy was equal or 0.2 points lower, and training took 1.7 to 2 times the CPU. It was not kept. Row weights and averaged labels have not been tried.
