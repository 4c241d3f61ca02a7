"""Scenarios, the synthetic city, emulated links, the launcher, the simulator, checkers and reports."""
