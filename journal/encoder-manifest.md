# Declared encoder properties

## Problem

Probes chose an encoder's inputs, pretrained layers and shared buffers, partly from each node's readings, and the digest omitted
their results. A frozen sinusoidal table made all earlier layers count as pretrained (22 points in place of 83), and a buffer
named `running_covariance` was stored as a logarithm.

## Options

| option | outcome |
| --- | --- |
| Require `normalization` of every custom encoder | Not built: it would refuse the frozen datasets' `model.toml`. |
| Defaults, with probes that only refuse | Built, in `model/`. By itself it refused 2 of the 23 reproductions of 0.4.0's bugs in user code: one encoder divides by 100, and one checks the range of its input. |
| A comparison that only an `if` reads is no threshold | Built. It admits the second. |
| Supply to new fleets what 0.4.0's manual promised, where the module alone shows it | Built (88 lines) and deleted. It admitted the first, but a changed probe would have renamed a running fleet's logs. |
| New digests for upgraded encoders | Not built: every log, privacy account and saved model would need new keys. |
| `inherited`: the earlier digest, while the manifest is unchanged | Chosen. Nodes convert independently and agree. |
| A fixed rule for a zero output layer: the last weight, if it is zero | Not built: it also hits a residual branch that starts at zero. `reinitialized_weights` declares it. |

A probe chooses only in the migration of formats 1 to 4. A new fleet whose encoder has `x / 255` is refused with the line to add.

## Constants that the first layer's input does not show

The probe first measured only the deviation of the first layer's input. It missed `x / 10`, a division of one column, and Fourier features of `x / 500`,
which then got normalised readings without a message. Release 0.4.0 had given them raw ones.

| option | outcome |
| --- | --- |
| Lower the limit on that deviation from 16 to 4 | Not built: it would refuse a unit vector or an FFT of 64 values, and still miss a single column and a bounded function. |
| Follow the constants themselves, and refuse | Chosen. It refuses 18 forms, and admits 11 that have constants without a unit (`tests/model/test_required_declarations.py`). |

A divisor counts from 4, an offset above 4 and a factor above 16, in any column. A sum undoes a division, so means pass. A wiped node of an earlier fleet uses
the same probe, and now gives such an encoder the raw readings that its manual promised. The first version took the epsilon of `rms_norm` for a factor.
It also refused `4 * sqrt(x + 4) - 8`, which an outside reproduction uses. An offset after a root, a power or an exponential no longer counts.

## Wrong guesses

- The supplied `normalization = "none"` first followed from any layer. A masked second branch then gave raw readings to the first
  layer too, which 0.4.0 had normalised. Only the first layer counts now.
- A node without a stored model first refused to start if its encoder depended on a unit at all, so a wiped node of an earlier fleet
  stayed down. Only a logarithm or a gain in format 4 depended on the readings.
- A stored model without an input state was taken to have had raw readings. Its readings may also have needed no change, which the
  stored samples show.

## Checks

64 definitions under versions 1 to 4 were compared with release 0.4.0, by digest, initial weights, scales and frozen layers.
243 of 256 agreed, 24 of them as refusals. Six had a zero output layer, and get a new log on purpose. One had unseeded
constants, which only a new definition is checked for. The other six led to two corrections: a cache's slot depended on the
check of row independence, and versions 2 and 3 shared infinite buffers.

The 11 encoders of the three recorded datasets and the ray-traced city have the initial weights, scales and layouts of 0.4.0, bit
for bit, and so do the recorded sites' input states. Nodes that 0.2.0, 0.3.0 and 0.4.0 had trained with four custom encoders (a division, a
logarithm, a moving average and a zero output layer) kept their accuracy within 1 point through the upgrade and through
`sheafmesh upgrade`. The exception was 0.2.0's uncentred logarithm, which rose from 28 to 34.

## Open

- A module whose code shows no unit gets the default, whatever its author meant: `x / 3`, or a trainable layer with small initial weights.
- A changed constant is logged, but not in the status. The checkpoint has the manifests of the trained encoders, and only the digests of
  pinned and retained ones.
- The loader drops `strict_input` from earlier files, and reads a missing `format_version` as 2. These two lines cannot move to `migrations`,
  which takes the loaded definition as its input.
