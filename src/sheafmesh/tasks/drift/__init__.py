"""Sites that change: the effect of declared moves of the antenna, and the local experts for undeclared changes."""
