# Serving pages from a replica

## Problem

A detached parent's image of 3 GB took 109 s to reach 63 cold machines, and an attached one's 14 s. A replica is decompressed and hashed in chunks of 1 MiB, the
reader kept 16 of them, and every reply to a fault starts at a random page. Each miss decompressed its chunk twice and hashed it twice, and
`CompressionPolicy` took that wait for the cost of compression and turned compression off.

## Separate machines

The question, which one machine cannot answer: with 64 cold hosts of 4 cores and an image of 3 GB, how long do `serve` and the first output take, attached and detached,
against all-to-all TCP of the compressed bytes into fresh memory, and why did the clones start late?
