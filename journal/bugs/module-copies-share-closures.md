# Copies of an encoder ran the original's layers, or could not be made

- State: fixed
- Rank: 1
- Promises: P104, P105
- Scripts: `encoder_never_trains`, `encoder_closures_use_the_prototype`, `encoder_that_keeps_a_tensor_crashes_node`, `enroll_refuses_valid_encoders`, `encoder_with_logger_fails`
- Found by: an independent model that tested clients and user code
- Tests: `tests/model/test_answer_paths.py::test_encoder_trains_and_all_paths_give_the_same_answers`, `tests/data/test_module_copy.py`

## How it showed

An encoder with a lambda or a cached encoding never trained. One with a forward hook answered nothing. `weight_norm` crashed
the start. `enroll` refused TorchScript, and a `train` that returns None.

## Cause

`deepcopy` shares functions, and fails on a tensor with a `grad_fn`. A cache with the batch's shape counted as a running
statistic. The probes used `get_buffer` and the result of `eval()`.

## Fix

`data/module_copy.py` copies nested functions with their variables, detaches kept tensors, and shares what cannot be copied,
such as a lock. A buffer whose shape follows the batch is not shared.

## Cost

An encoder with such a cache in a fleet of `format_version = 3` gets another layout. It had never trained.

## Attempts

Calling the factory for each instance was rejected without a trial. Another thread's dropout draws from the same generator,
so a random constant outside the `state_dict` would differ between training and serving.

The first search for closures followed all references. Through a logger it reached the running node, and training steps
failed; an independent model found that. It now follows only what an object would pickle.

The script failed again later. The cache behind frozen layers skipped a hook inside them, and its check passed on the value that the hook had kept.
The check now runs other rows in between (`InnerForwardHook` in `tests/model/test_answer_paths.py`).
