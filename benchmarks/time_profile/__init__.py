"""Where the time of a run on real processes goes. `trace` records it, and `summary` prints the tables."""
