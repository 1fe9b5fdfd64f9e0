# Streaming the input from a parent with two cores

This describes one slice per clone, which [tasks](map-on-tasks.md) have replaced.

The job is that of [map-merge.md](map-merge.md): 1.5 GB of gzip for 64 clones, which also need the
3 GB index from the same host.

## Where the time went

The parent's interface counters, every 2 s, in a cold run of 121 s:

| Seconds | The parent |
|---|---|
| 0 to 19 | Loads the index, and scans the input until second 11 |
| 19 to 41 | Sends 3.4 GB: the input, and a whole copy of the index for the standby |
| 41 to 70 | Sends the index to the clones |
| 70 to 95 | Idle; the clones align |
| 95 to 121 | Merges |

minimap2 reads a whole slice of this size before it touches its index. So with all clones streaming at
once, no page was requested for 21 s, and the standby took the link for idle.

## Changes

| Change | Measurement | Before | After |
|---|---|---|---|
| No standby: a job without its parent fails anyway | Bytes sent by the parent | 5.0 GB | 3.1 GB |
| Eight streams at a time, lowest clone first | Warm, fork to first and last commit, one run each | 28.1, 43.5 s | 25.6, 38.8 s |
| Both | Cold, the same | 59.4, 74.9 s | 49.3, 65.8 s |
| The parent process reads the file itself | Share of the command in the parent's busy time | 7% | 0 |
| Slices state their last stored byte | Bytes streamed | 1,610 MB | 1,552 MB |
| The daemon's mmap threshold above 1 MiB | 20 clones on 5 machines, CPU seconds with the scan | 24.8, 22.3 | 21.3, 21.4 |
| A trim threshold of 32 MiB (not kept) | The same | 21.3, 21.4 | 22.2, 21.9 |
| Socket buffers of 2.4 MB as well (not kept) | The same | 22.2, 21.9 | 21.3, 22.0 |
| The scan at nice 3 | Index load beside two scans, without a pool | 19.6, 9.5, 11.0 s | 7.0, 4.8, 4.0 s |

The last row overstates the gain: those loads followed the previous one closely, and found memory that
the hypervisor had not yet taken back.

With eight streams the index travels at its usual rate from the first seconds on. The first slices
still do not commit early, because every clone needs the whole index, and all get it at the same time.

Streaming alone went from 8.8 s to 8.5 s, against 3 s for plain TCP and 4 s for decompression. That
was less than expected. The parent is saturated: 50% is its daemon (half of it in the kernel, the rest
TLS, gRPC and copies), 27% the tunnel and 12% the parent process. A call that sends a file range without
the copy through the guest's socket would save a fifth at most, and was not built. Reaching plain TCP's
rate needs a data channel beside gRPC, with its own port and authentication.

## The run of 194 s

An earlier warm run with eight streams took 194 s, and the streams were suspected. It happened again:
a second job had 3 of 64 slices committed after 150 s. The cause was in page reuse. The first job's
clones exit about 15 s after the index arrives, before their hosts have cached it, so each host held
a different part: 0.4, 2.2 and 2.9 GB on the three that finished. Most hosts left the group and fetched
their misses by unicast, at 9 MB/s each with idle cores. [page-reuse.md](page-reuse.md) has the fix.

## Small inputs

With 16 local clones and a tiny index, a job takes 0.3 s for 1,200 or 10,000 reads, 0.5 s for 70,000
and 0.9 s for 200,000. Clones used to ask for their slice every 200 ms, which showed as 80 ms in the
middle case; the interval now grows from 10 ms. Each slice also fetched at least 1 MiB, or the rest of
the file.

## Final runs

The same job on the same machines, one run each; seconds:

| Build | Cold | Second job | Scan / decompression | Streaming alone | Merging alone |
|---|---|---|---|---|---|
| Before these changes | 120.8 | | 4.6 / 3.9 | 8.8 | 26.1 after the last commit |
| With them and the fix of page reuse | 78.7 | 65.1 | 5.1 / 4.2 | 7.1 | 18.3 |
| With the [fencing of messages](message-fencing.md) as well | 92.4 | 77.8 | 5.6 / 4.6 | 8.2 | 17.6 |

The last two rows were not alternated, so what the fencing costs is unknown. Streaming grew about as much
as bare decompression did, and the cold job lost most of its time after the input had been streamed.

The worst gap among other inputs is the scan beside a saturated parent: 24 s against 7.7 s of bare
decompression for long reads, and 27 s against 8.4 s with realistic qualities. It was left, because in
both jobs the index arrived 10 s or more after the scan's end, and the same two cores do all that work.
