"""The load generator and the node processes behind `benchmarks/prediction_latency.py`."""
