"""The fleets, head reconstruction and simulated runs behind `benchmarks/sheaf_ablation.py`."""
