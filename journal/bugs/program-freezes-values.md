# A program answers with a value that a task computed once

- State: fixed
- Rank: 1
- Scripts: `program_freezes_task_result`, `program_freezes_random_numbers`
- Found by: an independent model that tested the server's and the trainer's fixes
- Tests: `tests/model/test_pass_audit.py`

## How it showed

With `torch.tensor([row.argmax() for row in outputs])`, 48 to 56 of 60 rows of a rare class got the common class. A task that explores with `torch.rand`
did so in 0 of 3,000 requests. For tasks, both came with 128d933a and were never released.

## Cause

The recorder stored as a constant whatever no operator had derived from the inputs or the weights. PyTorch's constructors read the tensors in a list
without an operator, and a random operator has no tensor argument. The check's six rows reveal neither if the other result is rare.

## Fix

A recording of a task, an encoder or an adapter is refused if it:

- gives a variable tensor to a constructor in a sequence, to a list index, or to a conversion such as `__float__` or `__repr__`;
- runs a random operator, or writes to a tensor that it did not create;
- runs a user's function whose names lead to a generator or a clock of Python or NumPy. A profile function inspects each such function when it returns. It follows iterators too;
- runs a user's function that changes a global variable, or a container, an array or a user's object within one. The profile function compares them at the call and the return.

A refusal holds even if the user's code catches the exception. A task is also refused if it changes an attribute at any depth, or if no operator derives its result from its argument.
The scripts now give 0 of 60 wrong answers, and 132 explorations.

## Cost

The inspection goes by names, so a `forward` that uses `random` only in training loses its program too. It does not see a generator inside a C extension,
or a global variable that only other code changes; only the check of each model's programs can reveal those. A function that fills a global cache during the recording loses its program. A failed check is still not remembered, since a tie in an `argmax` would then end a right program.
