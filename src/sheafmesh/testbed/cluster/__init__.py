"""Runs a scenario on real processes. `launcher.py` describes the process tree; docs/cluster.md is the manual."""
