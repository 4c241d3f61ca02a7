# An unread or quantised buffer prevents a start

- State: fixed; no release had it
- Rank: 1
- Scripts: `unused_buffer_prevents_restart`, `quantized_constant_prevents_start`
- Found by: an independent model that tried to break the fingerprint of an encoder's constants
- Tests: `tests/model/test_constants.py::test_fingerprint_covers_a_quantized_tensor_and_no_unread_one`

## How it showed

An encoder with `register_buffer("device_marker", torch.empty(1))` started once, and was then refused for "other frozen weights". One with a `qint8` buffer never started.

## Cause

The fingerprint took every constant, also one with undefined values, and converted each with `double()`.

## Fix

It takes only the tensors whose values a pass reads, and dequantises them.

## Cost

A constant that only other readings than the example reach is not compared.
