"""Runs a scenario on real processes. `launcher.py` has the process tree; docs/testing/cluster.md is the manual."""
