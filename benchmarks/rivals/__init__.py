"""The rivals of the log engine: their implementations, their tuning and the comparison."""
