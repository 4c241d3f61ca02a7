# A deeply nested label, or an invalid code point, gets 500

- State: fixed
- Rank: 3
- Scripts: `nested_feedback_label_gets_500`
- Found by: an independent model that tested guards
- Tests: `tests/runtime/test_oversized_values.py::test_deeply_nested_lists_are_refused`, `tests/runtime/test_oversized_values.py::test_text_with_an_invalid_code_point_is_refused`

## How it showed

A feedback label of 65 nested lists, and a text label above U+10FFFF, gave "internal error".

## Cause

NumPy's `IndexError` and `SystemError` passed through.

## Fix

Both are checked before the conversion, and get 400.

## Cost

None.
