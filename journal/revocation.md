# Revocation without restarts

A revocation was a line in each node's `fleet.toml`, and took effect at its next start. Once a node accepts certified guests,
updating the revoked node's neighbours is no longer enough: all 12,000 must know.

| option | result |
| --- | --- |
| One signed list with a version | Each revocation resends the whole list on every link: 32 kB at 1,000 keys, a full round's budget. |
| One signed record per key, with serial numbers | The cheapest repair, but a fleet directory restored from a backup issues a serial twice, and the second key is then never spread. |
| An entry in the encoder logs | Forks and snapshots drop entries, and two of the three engines have no log. |
| One signed record per key, and set reconciliation | Chosen. A union needs no order and no state at the authority. |

A fleet without revocations sends no byte more; one with any adds 11 bytes to each hello. Two production `Node`s on the
virtual network of `tests/mesh/network.py`, 0.02 rounds each way:

| keys known | keys new | rounds | bytes in both directions, with hellos |
| --- | --- | --- | --- |
| 0 | 1 | 0.08 | 940 |
| 1,000 | 1 | 0.08 | 1,612 |
| 0 | 100 | 4.1 | 27,687 |
| 0 | 1,000 | 45 | 324,527 |

A new key takes three one-way delays per hop, where pushing the record would take one. Pushing would be a second mechanism
beside the repair, and a wiped node would push its whole catch-up to neighbours that have it. With 128 buckets of 4 bytes the
request fits half a datagram, and a bucket holds 8 of 1,000 keys, which fit one. Verifying 1,000 signatures takes 0.07 s.

The messages have control priority, so that a saturated link cannot delay them, and stop at 15% of the budget. That
allowance was first renewed at each hello, which let 8,547 bytes into one sliding round; it now has its own sliding window.

**Storage.** A checkpoint record would be durable only at the next commit, so the HTTP answer would wait for up to a round,
and the manifest is rewritten by every transaction. The set has its own file in the data directory. It is enforced before it
is durable, since a full disk must not keep a stolen key valid. A damaged file is logged and learned again.

**Left open.** A node that returns accepts the revoked key until it hears an informed neighbour, and a part of the mesh whose
only path was the revoked node never hears. Refusing all links until a signed, recent "nothing new" arrives would close both,
but needs an authority that is always online. `fleet.toml` and a second `POST` cover these cases.

**A restored data directory.** The only copy lay in the data directory, so a restore from before the revocation readmitted the key
until an informed neighbour was heard, and for good if the revoked node was the only one up. Waiting for such a neighbour before
any link would stop a cut-off pair from training together. A second copy now lies beside the identity file, which a restore or a
wipe of the data directory does not touch; the first copy survives a redeployed configuration. The node enforces their union and
rewrites both at each start. A restore of the whole machine still loses both.
