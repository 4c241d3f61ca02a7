# Release 0.5.0 on many machines

## Questions

1. Do 1,000 real nodes with 5M parameters reach the target by round 30, and heal to the end after a partition and a power loss?
2. Do 12,000 do so while their labels arrive?

One machine cannot answer either. The first needs over 220 GiB, and the second about 700 GiB and 300 cores. The [protocol simulator](round.md)
has no training, so it gives no accuracy. We run the first on 25 machines with 8 cores, which its memory requires, and one more trains the references.
Its costs then size the second.
