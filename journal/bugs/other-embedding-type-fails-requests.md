# An encoder that returns float64 is enrolled, and then fails every request

- State: fixed
- Rank: 3
- Scripts: none
- Found by: an independent model that tested users' code and data, as a lead
- Tests: `tests/model/test_embedding_type.py`

## How it showed

A real node with an encoder that ends in `.double()` or `.half()` became ready, and answered 500 to each request with that sensor.

## Cause

The manual requires float32, but only the embeddings' shape was checked.

## Fix

`enroll`, `publish` and a start refuse it, and name the remedy.

## Cost

A node with such an encoder no longer starts to serve its other sensors until the factory is corrected.
