# A peer's host name with several addresses is tried only at the first

- State: fixed
- Rank: 3
- Promises: P125
- Scripts: `outage_selects_dead_address`
- Found by: an independent model that read the code
- Tests: `tests/runtime/test_host_names.py::test_name_with_several_addresses_settles_on_the_one_that_answers`

## How it showed

A peer that listened only on the second address of its name, such as the IPv4 one of a dual-stack host, never got a
datagram.

## Cause

Each look-up took the first result, and an IPv6 socket did not ask for IPv4 results beside IPv6 ones.

## Fix

While a name is silent, its addresses take turns for each datagram. It keeps the first one that answers.

## Cost

None.

## Attempts that failed

Changing the address only at each look-up delayed a heal by up to 30 s.
