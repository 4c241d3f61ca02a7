# What `enroll` accepts

## Problem

Four common encoders that plain PyTorch trains were refused, never served or could not be exported.

| encoder | failure | cause |
| --- | --- | --- |
| A transformer with a padding mask, whose output layer is assigned first | Refused | The fast path passed a nested tensor to a probe. |
| The same with a frozen first layer | Refused | A frozen layer is in evaluation mode, so it passed a nested tensor to a training one. |
| The same, masking zeros | No export | The example's zeros masked every step, on which the fast path raises or gives NaN. |
| Weights in bfloat16 or float16 | Accepted, but never ready | The node bound float32 weights to it. |

## Decision

The first three are one cause, and one library call turns that path off for the process. Its outputs at padded steps also differ from those of training, and its fused kernels have no program.

Half-precision weights stay float32 in the log, and are rounded when they are bound. I expected float16 to need loss scaling. On a two-layer transformer with 512 rows, its gradient correlates with that of float32 at 0.9999, so there is none.

## Evidence

`tests/model/test_architectures.py` has 17 architectures. Each must be enrolled, improve its shared encoder, come within 10 points of plain PyTorch with Adam for as many steps, equal a plain module that has its weights,
and give the same answers in single rows, in its program and in its export. Eight of them have no program, so PyTorch answers for them.

We then tried 40 others, once and without any change to the code. Each was enrolled, trained for three rounds, served and exported.

| source | tried | result |
| --- | --- | --- |
| transformers 5.27: BERT, RoBERTa, DeBERTa, GPT-2, T5, Llama (also in bfloat16), Mixtral, Mamba | 9 | 8 pass. `enroll` takes Mamba's initial values for trained ones, and asks for `pretrained_modules`. |
| timm 1.1: ResNet, ByobNet, NFNet, two EfficientNets, ConvNeXt, MambaOut, ViT, Swin | 9 | All pass. |
| torchvision: ShuffleNet, MobileNet 3, SqueezeNet | 3 | All pass. |
| PyTorch: `nn.Transformer`, lazy and synchronised normalisation, pruning, orthogonal weights, sparse and bounded embeddings, a routed mixture, checkpointing, FFT, nearest neighbours and others | 19 | 18 pass. A packed sequence trains and serves, but had no export. |

## Packed sequences

Their sizes depend on the lengths, so `torch.export` cannot trace them. During an export, `model/packing.py` runs each layer and direction on the padded steps instead, and gathers the states at the lengths.
The backward direction reverses only the valid steps. No operator returns an LSTM's cell state at each step, so an encoder that uses the last one is still refused by `export`.

## Next steps

- `enroll` accepts the encoders that [an exported file cannot hold](../docs/guarantees.md#what-an-exported-file-cannot-hold), without a note.
- The executor lacks half precision, recurrent layers with fused kernels, transposed convolutions and `index_add`.
