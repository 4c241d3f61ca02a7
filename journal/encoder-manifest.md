# Declared encoder properties

Probes chose an encoder's inputs, pretrained layers and shared buffers, and its digest omitted their results.

| option | outcome |
| --- | --- |
| Require `normalization` of every custom encoder | Not built: it would refuse the frozen datasets' `model.toml`. |
| Defaults, with probes that only refuse | Chosen. |
| New digests for upgraded encoders | Not built: every log, privacy account and saved model would need new keys. |
| `inherited`: the earlier digest, while the manifest is unchanged | Chosen. Nodes convert independently and agree. |

64 definitions under versions 1 to 4 were compared with release 0.4.0, by digest, initial weights, scales and frozen layers.
243 of 256 agreed, 24 of them as refusals. Six had a zero output layer, and get a new log on purpose. One had unseeded
constants, which only a new definition is checked for. The other six led to two corrections: a cache's slot depended on the
check of row independence, and versions 2 and 3 shared infinite buffers.

Open: a checkpoint stores the definition and the manifest's digest, not the resolved manifest. A changed constant is logged,
but not in the status. A zero output layer is still initialised anew without a declaration. An upgraded custom encoder whose
readings needed no change keeps `normalization = "none"` on that node.
