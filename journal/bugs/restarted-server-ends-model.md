# A restarted server ends a model whose refit is overdue

- State: open
- Rank: 3
- Found by: [the recorded load of 0.6.0](../release-0.6.0-audits.md#the-recorded-load), seed 10211
- Tests: none

## How it showed

A node with late jobs acknowledged two relabellings and a deletion, and kept answering from its earlier model, since its trainer ran. Four rounds later its server got SIGTERM.
The next server answered 503 for 1.7 rounds, until the next commit. [Serving](../../docs/reference/serving.md#the-processes) says that it has the same model.

## Cause

This is from reading `ModelRepository`, and was not reproduced separately. A running server ends such a model only if the withdrawal deadline has passed and the trainer is silent.
A new one reads only the deadline from the mailbox, and takes a passed one as the model's end. No answer is wrong.
The mailbox would have to say whether the model has ended, apart from its deadline.
