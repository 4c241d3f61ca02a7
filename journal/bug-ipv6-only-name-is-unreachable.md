# A peer whose name has only an IPv6 address is unreachable by default

- State: open
- Rank: 3
- Scripts: none
- Found by: an independent model that tested deployment, by reading
- Tests: none

## How it showed

It has not been run: a test needs a name with only an AAAA record.

## Cause

`enroll` gives a node an IPv4 socket unless one of its links has an IPv6 literal.

## Fix

None yet. The manual names the setting `listen_address = "[::]:PORT"`. That as a default would stop nodes on hosts without IPv6.

## Cost

None, since no code changed.
