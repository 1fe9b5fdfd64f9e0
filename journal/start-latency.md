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
