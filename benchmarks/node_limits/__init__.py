"""What one node sustains on two cores. `__main__.py` describes the command."""
