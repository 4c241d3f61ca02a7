# Under `torch.inference_mode()`, a program stores a cast as a constant

- State: fixed
- Rank: 1
- Scripts: `program_freezes_inference_mode_cast`
- Found by: an independent model that tested the runtime
- Tests: `tests/model/test_operators.py`, which runs each case in both modes

## How it showed

With `(outputs > 0.9).float()` in a task, 120 of 120 alarms were lost. With a cast in an adapter, 69 of 120 rows got another class.

## Cause

In inference mode, composite operators reach the recorder whole. `to`, `reshape` and `contiguous` are declared as views although they may copy, and the recorder recorded no view.

## Fix

The recorder decomposes such operators, and so sees the same ones in both modes. It refuses a view whose result has a storage of its own.

## Cost

None: code under inference mode that was refused, such as a linear layer, now gets a program.
