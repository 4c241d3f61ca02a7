"""The production node and store on a virtual clock. A run is a function of its scenario, seed and settings.

`simulation.Simulation` runs nodes in one process, and is the harness for protocol tests. `runner.run_simulation`
shards one across forked workers and writes the record of a run. `fault_search` runs random fault schedules.
"""
