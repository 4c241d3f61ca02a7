# The audit misses TorchScript functions, a generator in a slot, and `tensor_split`

- State: fixed
- Rank: 2
- Scripts: `pass_audit_misses_documented_cases`
- Found by: an independent model that tested the runtime
- Tests: `tests/model/test_pass_audit.py`

## How it showed

A task that called a `torch.jit.script` function lost 120 of 120 alarms. One with a generator in a `dataclass(slots=True)` explored in 0 of 3,000 requests.

## Cause

Only a `ScriptModule` among the layers was refused. `getattr_static` returns a slot's descriptor instead of its value. `tensor_split` reads its indices without an operator.

## Fix

A pass is refused if an operator other than a view runs outside every call that the audit has seen, or if a user's function refers to TorchScript. The search follows slots,
static methods, sets and read-only mappings. Any call of a `random.Random` counts, however it was reached. Variable indices of `tensor_split` are refused.

## Cost

A pass that calls a C++ extension which runs operators gets no program. The search still misses a NumPy generator inside an iterator or an extension.
