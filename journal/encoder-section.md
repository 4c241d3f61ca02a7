# A section that the encoders hold

With the cohort and 20 steps, `city-12000-streams` scores 82.0 points in lockstep (seed 1), and 83.9 with the encoder section.
