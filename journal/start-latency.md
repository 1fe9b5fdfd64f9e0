# Where the start latency goes on separate machines

## Problem

The target for 64 clones is a median of 150 ms. On 65 machines with 2 cores each, a relay and a round
trip of 3 ms, the first complete version took 136 to 222 ms just to reach the commit.

## Trace

One fork of a 64 MiB parent, from timestamps in the daemons' logs:

| Step | Duration | Limit |
|---|---|---|
| Load query in etcd, 64 `ReserveClone` calls; the capture runs meanwhile | 18 ms | Two round trips, and about 0.2 ms of the coordinator's CPU per call |
| 64 `RestoreClone` calls sent, all hosts have joined the page group | 20 ms | The same CPU cost |
| 160 startup pages in 16 blocks cross the relay; 48 clones have reported | 39 ms | A relay sends its block 63 times: 13 ms for 25 KB at 1 Gbit/s |
| The last clone reports | 19 ms more | One block reached the traced host 48 ms after it was sent |
| Commit | 13 ms | One etcd write |
| 64 `ReleaseClone` calls answered | 15 to 20 ms | As for the reservations |

The restore itself takes 2 ms before its first fault.

## Options

| Option | Result |
|---|---|
| TLS handshakes in parallel instead of on the coordinator's thread | First fork of a host, 64 connections on one machine: 230 ms to 62 ms. Kept |
| One platform check per distinct platform instead of per host | Removes about 20 ms of parsing at 1,000 hosts. Kept |
| Cut the startup pages into one block per relay (`experiments/startup_striping`) | Restore step 59 to 149 ms, median 88 in 11 forks, against 70 to 118 ms, median 85 in 7 forks. No gain, so not kept |

The last option rested on a wrong guess: that the slowest block was slow because it was large. With 54
blocks there are three times as many chances that one is delayed on some host, and the step ends with
the slowest of 64 hosts.

Not tried: sending a minimal page set inside `RestoreClone`. It avoids the relay, but 60 KB for each
of 64 hosts takes 31 ms on the coordinator's link, so it could gain about 40 ms at best.

## A 4 GB parent

The median stayed at 254 ms, against about 140 ms in the trace above. Log lines at each step on all 65
machines showed three causes.

| Cause | Change | Gain by itself |
|---|---|---|
| Opening the generation walked every page twice and zeroed two tables of 4 MB. It ran on the coordinator and then on each host | Word-wise loops, and `SparseArray` | Locally, from 5.5 to 1 ms on the coordinator and from 7–11 to 1–2 ms on a host |
| The startup pages went in address order, so the stack came last, and no clone could report before all 230 had arrived | The seven pages for the report go first | About 10 ms in the median, which is within the noise; see `startup-pages.md` |
| The measurement. True clock offsets reach 57 ms, and the benchmark took an offset of 0 whenever the bounds from three round trips allowed it | Each host's most precise estimate among 21 forks, which is within 3 to 6 ms | Up to 55 ms of the reported figure, and none of the real one |

What remains, as medians over 68 forks with all variants of the startup pages:

| Until | ms | Limit |
|---|---|---|
| Hosts are reserved and the parent is captured | 30 | 64 calls and the capture share two cores with the tunnel |
| All hosts have joined the page group | 52 | 64 calls |
| The median clone has reported | 80 | One page transfer, the restore, 64 replies |
| The last clone has reported | 85 to 175 | In a third of the forks one or two hosts get nothing for 30 to 50 ms |
| Commit | 11 more | One etcd write |
| The last release is acknowledged | 25 more | 64 calls |

The stalls were rarer without the startup pages (1 of 8 forks), so the all-to-all burst probably causes
them in the machines' tunnels. They hit a different host each time.

Considered and not built:

- **Restoring two spares from the start** would hide those hosts. It would also replace a warm host with a
  cold one, which trades 40 ms for a whole transfer.
- **The report's pages inside `RestoreClone`** would save about 20 ms more. The report would then no longer
  prove that pages reach the host, so a host with a blocked page port would be listed and not replaced.
- **One call for reservation and restore** saves at most the 8 ms by which the reservations outlast the
  capture.

The benchmark's guest also read the clock through libstdc++, which cost two faults between the return from
`ff_fork` and its timestamp. With `clock_gettime`, the median of 25 forks went from 141 to 128 ms. That too is
a change of the measurement only.

## The runs of 100 forks

| Build | Forks | Median, ms | p99 or worst, ms | Pause, restored, committed (medians, ms) |
|---|---|---|---|---|
| With the misses described in `startup-pages.md` | 100 | 179 | 291 | 10, 100, 112 |
| That fixed, and the clock read directly | 25 | 128 | 226 | 8, 90, 114 |
| Half an hour later, with other changes merged | 100 | 191 | 420 | 16, 131, 143 |
| The same without a standby | 21 | 197 | 430 | 10, 150, 173 |

I suspected the standby's copy, and the last row refutes that. Every step was slower in the last two runs, also
placement and reservation, and the coordinator lost 9% of its busy time to the hypervisor. The next section settles it.

## Noise, not a regression

The benchmark already forked one parent repeatedly. Its 5 s per fork went into measuring clock offsets in
turns, through messages that wait for etcd in one direction only. With UDP round trips a fork takes 2.3 s and
the clock error is 2 ms instead of up to 150. On one set of machines, 11 forks each, in this order:

| Build | Medians, ms | Worst, ms |
|---|---|---|
| The start path of release 0.2.0, which had given 191 | 135, 140 | 304, 292 |
| Before the suspected changes to chunk order and offers, which had given 128 | 135, 181 | 276, 321 |

## What the slowest host waits for

| Cause | How it showed | Change | Gain by itself |
|---|---|---|---|
| Caching the 20 changed startup pages cleared a new huge page in each worker, and the hypervisor had to back it first. These were the stalls of 30 to 50 ms that I had blamed on the tunnels | 27 to 49% of all samples between call and release on a local pool | A generation's first cached pages are small ones | On machines, the last host had 200 pages after 80 to 105 ms instead of 122; medians 123 and 187 against 167 ms |
| The report waited for the whole group to assemble, and then for the server's 64 copies of the resume block | Trace | The resume pages travel in `RestoreClone`. The host answers once the server has announced its membership, which proves the page port | None at first, because of the next row |
| The restorer populates the arguments and the environment, which were not among the resume pages | The restore took 5 ms for one parent and 21 to 45 ms for three others, depending on the stack's alignment | They are resume pages now, and a test drops all page datagrams until the commit | The median host is restored after 42 ms instead of 60 to 67 |
| A warm host decoded 230 pages from 40 relayed blocks, most of which it had | 17 of 36 ms of CPU time per host | Code and constants are offered (`startup-pages.md`) | Local pool: 127 and 129 against 141 and 162 ms |
| Handshakes and calls on the coordinator | | `start-tree.md` | First forks only |

A wrong guess: from the first trace I concluded that the restorer itself was slow.

What remains is the hypervisor. The median host is restored and has its pages after 68 ms, and the commit
and the release add 20 ms. But two or three of 65 machines take 30 to 90 ms for the 5 ms restore, and one
of them had more steal time than busy time. Replacing them would not help: a spare needs as long.

With all of these and the other changes of release 0.3.0, 100 forks took 81 ms in the median and 206 ms at p99.
