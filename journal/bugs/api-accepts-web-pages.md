# The API without a token serves web pages' requests

- State: fixed
- Rank: 1
- Promises: P15, P36
- Scripts: `loopback_api_accepts_web_pages`
- Found by: an independent model that tested security
- Tests: `tests/runtime/test_admission.py::test_node_without_a_token_refuses_web_pages`

## How it showed

Requests with a foreign `Origin` or `Host` stored, exported and deleted samples.

## Cause

A loopback address was the only protection, and a browser on the machine can reach it.

## Fix

Without a token, both HTTP paths refuse an `Origin` other than loopback, and a `Host` that could be a public domain. IP
addresses and names without a dot pass, since a page's author cannot register them.

## Cost

A reverse proxy that forwards its public name needs a token.

## Attempts that failed

None.
