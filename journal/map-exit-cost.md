# minimap2 frees its index at exit

`mm_idx_destroy` touches 212 MiB spread over the whole heap, even after a single read. In a clone
those faults look dense, so prefetch sends the index only for it to be freed. Two remedies are in
`experiments/map_exit`:

- **skip-free** ignores `free` of blocks in the inherited heap.
- **exit-at-close** exits when minimap2 closes its reads.

3 GB index, 2 clones, local pool at 2 Gbit/s without standby or cache, 32 cores under other load,
one run each. Seconds from the fork to the last commit, and compressed bytes that one host received:

| Reads in all | Unchanged | skip-free | exit-at-close |
|---|---|---|---|
| 6 | 5.5 s, 1,291 MB | 2.3 s, 432 MB | 0.5 s, 73 MB |
| 200 | 8.0 s, 1,500 MB | 5.0 s, 1,224 MB | 4.8 s, 1,157 MB |
| 2,000 | 5.4 s, 1,283 MB | 8.5 s, 1,598 MB | 7.6 s, 1,620 MB |

The bytes for a whole index vary between 1.3 and 1.6 GB because compression adapts to the load.

The expectation was a gain up to slices of tens of thousands of reads, which touch only part of the
index. That was wrong: 200 reads already make prefetch send most of it. skip-free also leaves the
reads of 16,384 hash table headers. exit-at-close is the only complete remedy, and it would silently
drop alignments for an index of several parts or a second query file.

Neither was worth having for inputs that nobody distributes, so `map` left the exit alone while
it had one process for each clone.

## With one process for each task

Every task now pays for the exit, in copy-on-write faults on the host's image. With the 173 tasks of
[map-worker.md](map-worker.md):

| `free` of inherited blocks | Host's CPU seconds | Page faults per task |
|---|---|---|
| Unchanged, one run | 148 | 59,000 |
| Ignored, three runs | 59 to 73 | 1,200 |

skip-free's address range misses the arenas of other threads, and leaks every new block that reuses an
inherited gap. The shim instead flags the page of each block that the process allocates, and frees only
blocks in flagged pages. It reads no inherited memory, and frees every new block.
