# A busy node

## Problem

The audits failed their timing checks. The busiest node has three sensors and two tasks. In each round of 1.25 s it gets about 11 labels, 58 small
predictions and two of 2,000 rows. `benchmarks/busy_node.py` applies that load to three real nodes without faults.

Most of the earlier failures came from an overloaded machine. A trainer runs at niceness 5, so any other job on its cores displaces it. On idle cores only `progress` failed.
Five threads share the interpreter lock, and three kinds of job were near its limit of 2.5 rounds: any with over 1,500 rows and two slots, the first after a start, and that after a deletion.

## Changes

Each figure is from one run on a busy machine. A share is that of py-spy's samples of the trainer, in runs that are not paired.

| change | measured effect |
| --- | --- |
| Ridge fits compute one triangle and multiply by the inverse factor (reverted, see below). Kernels are evaluated in place, and clamp their exponents. | One model's round: 443 to 377 ms. Its large predictions: 100 to 81 ms. The score is equal. |
| A slot refits for arrivals of under 1/16 of its rows once in four rounds, and keeps its encoders' modules. | With the first row, 1.63 to 1.15 CPU s a round. The slots' fits went from 16% to 8%. |
| The sheaf's scene counts hold until 1/16 of their rows is new. A row that evicts another counts once toward the budget's recount. | The former went from 5 to 10% to 1%. The latter was not measured. |
| The compiler keeps the recordings of a recurring structure. | 5 to 8% to 2%. |
| The live score shares one pass between tasks, and skips jackknives that cannot matter. | 6 to 8% to 2 to 3%. |
| A job past half a round postpones an idle LOCAL and the slots' optional refits. | Not measured alone. |
| Requests with samples wait up to 0.1 s for a first or late job. Requests during the first compilation order no programs of their own. | The first job of a pinned node: 3.3 to 4.2 s before, and 2.2 to 2.6 after; three restarts each. |
| A deletion of few rows repeats no search for scenes if the last found none. | Such a search takes 0.6 s for three sensors and 5,000 rows. |
| A slot keeps its kernels' hyperparameters after a withdrawal of under 1/16 of the rows. | 15 fewer tuning steps for each of 12 kernels. Neither timed nor audited. |
| The write-ahead log's size covers a round's samples too. | Under a stream, a record of 150 kB was written 1.7 times, and now under 1.3. |

Not adopted:

- The ridge fits' inverse factor, and another order of the kernels' sums. By itself the former took a fit of 2,000 rows from 10.7 to 9.6 ms, and one of 40 from 0.4 to 0.7. It was as exact, but its rounding failed
  three tests. In two, a wiped node lost 2.3 and 2.8 points, which is [a real defect](bugs/score-dips-in-label-stream.md) that the revert does not fix. The figures below include both changes.
- A GIL switch interval of 2 ms left the first job at 2.3 to 2.7 s.
- Searching for scenes less often on large nodes would leave more repeats unthinned. At the audit's rate that search is only 2 to 4%, and not the expected quarter.
- A longer delay before a program repeats a large request: in three of four scorings, both tasks together took at most 0.36 s.

## Against 0.4.0

`python -m benchmarks.busy_node --output DIRECTORY --seed SEED --round-count 24`, with seeds 710 to 712 side by side on 8 cores each of an otherwise idle AMD EPYC.
The releases alternated three times, so each cell has nine runs: the median and the range.

| | 0.4.0 | 08ac6aa5 |
| --- | --- | --- |
| CPU s a round, three sensors | 1.01 (0.88 to 1.08) | 1.42 (1.22 to 1.75) |
| two sensors | 0.49 (0.44 to 0.52) | 0.69 (0.65 to 0.78) |
| one sensor | 0.24 (0.22 to 0.25) | 0.31 (0.30 to 0.35) |
| Late commits of about 37, three sensors | 1 (0 to 2) | 1 (0 to 9) |
| MB written a round, three sensors | 3.2 (2.7 to 3.4) | 2.3 (1.8 to 2.4) |
| Beam score, three sensors | 91.3 (89.9 to 92.5) | 91.2 (90.1 to 92.4) |

**The node still takes 1.3 to 1.4 times the CPU of 0.4.0.** Before these changes one run gave 1.7 to 2.2 times. The large predictions are a quarter of the rest, since they run up to three models.
The current model's heads are a fifth, and the steps an eighth. `district` was not measured again. [The storage page](../docs/reference/storage.md#bytes-written) has the results at 100 labels a round.

## Audits

Every run is listed. Each had 8 cores, which profilers and tests at idle priority shared at times. We chose seeds 722, 723 and 725 because their busiest node has three sensors.

| schedule, seed | commit | failed checks (violations) |
| --- | --- | --- |
| `run`, 701 | a5e00e82, before the changes | None. Its busiest node has two sensors. |
| `operate`, 511 | a5e00e82 | `progress` (50), nearly all while tests or a benchmark shared the cores; both regressions (1 each) |
| `changes`, 513 | 5a26b70b, before a rebase | `progress` (2): a first job, 2.8 rounds |
| `operate`, 511 | 9acd3d1a | None |
| `changes`, 513 | 08ac6aa5 | `group_regression` (32), `node_regression` (33): 2.8 points |
| `shard`, 513 | 08ac6aa5 | `node_regression` (34): one node lost 3.2 points |
| `operate`, 722 | 3ec6b0c6 | `progress` (2): the job after a deletion, 2.6 rounds. The change to the slots' tuning followed. |
| `changes`, 723 | 9425af72 | None |
| `run`, 725 | 933061e2 | None |

The prediction and the pin that had got no answer within 5 s did not recur, and were not traced.
