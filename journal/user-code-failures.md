# Failures in a user's task

## Problem

A `compute_metrics` that divided by a label of 0 ended the node, and again at every start, because the label was stored.
A task's nine hooks are called from the trainer, the heads, the sheaf, drift correction and the commands.

## Options

| option | result |
| --- | --- |
| Catch exceptions around the round | The node lives, but one label stops the training of every task. |
| Catch them at each call | About 20 call sites, and each new one can forget. |
| **Wrap the task where it is loaded (chosen)** | One class, `GuardedTask`. Built-in tasks are not wrapped, so their bugs stay loud. |

Hooks that map rows are bisected, as encoders already were. A label without a target is marked missing in the buffer, so
no head sees it. Bisection of a metric that always fails would take two calls a row, for each of nine jackknife groups;
16 single rows are therefore tried first. While `export` traces `convert_outputs`, the wrapper lets exceptions through,
or an untraceable task would be exported as a constant NaN.

## Limits

A finite target far beyond unit scale, such as 1e11, overflows the gradient's norm. The heads are still fitted, but the
encoder's steps are skipped and logged.
