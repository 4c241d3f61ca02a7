# Each new sample replaces most centres of a kernel head, which moves the score by over 2 points

- State: fixed
- Rank: 2
- Promises: P63, P174
- Scripts: none
- Found by: `python -m audit changes --seed 302 --round-seconds 2`
- Tests: `tests/model/test_kernel_centres.py::test_few_changed_rows_replace_few_centres`

## How it showed

Without a fault, a node with about 800 samples fell from 93 to 90.5 for 15 rounds. In another run, one with 690 went from 73.2 to
70.7 and back in consecutive rounds, on a frozen encoder.

## Cause

The 192 centres, which are also the rows of the tuning, were evenly spaced among the rows. Ten more rows replaced 59% of them, so each
ingest drew a new head, and the audit compares a bad draw with the best earlier ones. The first node's encoders of rounds 162, 192 and 222 all
scored 92.0 on average, so they were not the cause.

## Fix

The centres are the rows with the least keys, which follow from the readings. A new or removed row replaces at most one. In a replay of both
nodes on fixed encoders, from 600 to 930 rows:

| | before | after |
| --- | --- | --- |
| Deviation of the score's change in a round | 0.41 to 0.51 | 0.15 to 0.27 |
| Largest fall below the best score | 1.1 to 1.5 | 0.5 to 0.8 |
| Mean scores of the two nodes | 92.0, 76.1 | 91.8, 76.2 |

## Cost

The centres are a random sample of a trajectory, not an even one. `benchmarks/lone_node.py --seeds 201` scores 61.1 with either.

## A fault of the first fix

It chose among all rows, and crashed a node of which some rows lacked a sensor. Fault seeds 51019, 51027 and 51081 found that, and
`test_rows_that_lack_a_sensor_are_no_centres` shows it.
