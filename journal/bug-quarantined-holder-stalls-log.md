# A wiped holder does not catch up beside a quarantined one

- State: open: If one of two holders is in quarantine and the other is wiped, their encoders may not converge.
- Rank: 2
- Tests: none; fault seed 143 fails `convergence`

## What is known

The guess is that a quarantined holder appends no entry, so the wiped one has no head to follow.
