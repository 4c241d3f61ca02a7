# Transport: sealed datagrams instead of QUIC

## Problem

A node may send 32,000 bytes per 10 s round, counted at the link, over about six links that flap. The design expected
QUIC's handshakes and acknowledgements to take too much of that, and asked for one measurement.

## What was built

`mesh/` sends UDP datagrams of at most 1,200 bytes under ChaCha20-Poly1305.

| part of a datagram | bytes |
| --- | --- |
| IP and UDP headers | 28 |
| version, flags, sender tag, sender boot id, counter | 18 |
| receiver boot id prefix, mesh time | 10 |
| authentication tag | 16 |
| one frame header | 2 |
| total | 74 |

- There is no handshake and no connection. Link keys follow from the two certified identities, and the boot id and the
  counter form the nonce. A hello carries the 104-byte certificate until the peer names the sender's boot id, and again
  while the peer is silent. After an outage the first datagram that arrives is usable.
- There are no acknowledgements. Each engine repairs only what can still meet its deadline.
- One gate (`outbox.py`, `budget.py`) charges every datagram to a sliding window of one round, serves five priorities,
  drops expired frames, joins small frames for one peer, and paces to the uplink.
- A 4,096-counter replay window per incarnation refuses duplicates.

## Measurement

`python benchmarks/quic_overhead.py`: aioquic 1.11.0, one link on loopback UDP with a virtual clock, 20 ms one-way
delay, 2% loss, 300 rounds, one outage trace per row. Each end sends 10 payloads of 1,000 bytes per round. Both ends
present a self-signed Ed25519 certificate. Each direction fails independently for 20 s on average. "Bytes per delivery"
is all bytes sent over the payloads that arrived. The last column is computed, not run: 1,074 bytes per payload, sent
once through the same outages, without hellos.

| QUIC's mode | reconnects | bytes per end and round | delivered | bytes per delivery | sealed UDP: delivered, bytes per delivery |
| --- | --- | --- | --- | --- | --- |
| DATAGRAM frames, one burst | 0 | 10,662 | 98% | 1,090 | 98%, 1,096 |
| DATAGRAM frames, spread over the round | 0 | 11,241 | 98% | 1,147 | 98%, 1,096 |
| spread, 10% outage | 3 | 10,981 | 89% | 1,240 | 90%, 1,197 |
| spread, 30% outage | 14 | 9,346 | 64% | 1,462 | 70%, 1,537 |
| spread, 30% outage, idle timeout 22 s instead of 60 s | 63 | 10,293 | 57% | 1,814 | 67%, 1,593 |
| one stream per payload, spread, 30% outage | 27 | 12,749 | 71% | 1,786 | 67%, 1,615 |

A handshake took 6,513 bytes for both ends together, against 104 bytes in each of a few hellos.

The set-up favours QUIC: when one end gives up, both start again at once; certificates have no chain; and a payload
that waited in QUIC's queue through an outage counts as delivered, although its round is over.

## Result

The expectation was half wrong. In steady state QUIC costs 66 bytes per datagram in a burst and 124 when each datagram
draws its own acknowledgement, against 74: between 1% less and 5% more traffic. Under long outages its congestion
control even saves bytes, since it stops sending into a dead link. Acknowledgements alone would not have decided it.

Sealed UDP stays, for other reasons:

- **Handshakes.** A restarted node with six links would spend about 20 kB, 60% of a round's budget, before its first
  payload, and a bus pays for its new links at every move.
- **Recovery.** At 30% outage QUIC delivered 6 to 10 points fewer datagrams, since the reverse direction must also be up
  and its timers back off. A one-way link carries nothing once the congestion window is full.
- **The budget is a hard limit.** QUIC decides by itself when to send acknowledgements, probes and retransmissions, per
  connection. The gate would have to delay them, which its loss detection reads as congestion.

What this gives up: forward secrecy, since link keys are static, and congestion control beyond pacing to the configured
uplink rate.
