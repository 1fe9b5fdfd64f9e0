# Prefetch hints for `map`

## Problem

At 10 Gbit/s minimap2's index of 3 GB has a wire time of 2.4 s, and the target is 0.6 times that. Prefetch waits for faults in each region.

## What failed

The figures are of a development build after commit `3e673cad`, to which [the patch](../experiments/prefetch_hints/prefetch-hints.patch) applies.
A profile key made the shim call `ff_prefetch_memory` for each anonymous mapping of 16 MiB or more. `bench/image/cold_start.py` ran both builds alternately, with two clones, 8,000 reads,
MTU 9000, 10 Gbit/s and the whole pool on 8 cores.

| Build | Whole first job, s | Sent for it and one warm job, GB |
|---|---|---|
| Without hints | 2.28, 2.07, 1.98 | 2.41, 2.18, 2.12 |
| With hints | 2.16, 2.10, 2.12 | 2.51, 2.47, 2.41 |

It gained nothing by itself, so it is not in the product. The sent bytes alone take 1.7 to 2.0 s, and the target allows 1.8 GB. So compression is the first limit here.

## Next steps

That build had none of these.

1. `StreamSender::SendNext` counts a wait for the CPU whenever one bulk frame is being prepared, also if the pipeline is nearly empty. Count it only while all workers are busy, and then measure the hints again on more cores.
2. `StreamLog::Append` encrypts on the transport thread. Move encryption and decryption to the workers, and send from several source ports.
3. A stored image's pages are hashed by `ImageFilePages` and again by `FramePipeline`. Pass the digests on.
