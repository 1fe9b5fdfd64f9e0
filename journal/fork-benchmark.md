# How the fork benchmark measures

## Problem

Fork overhead subtracts the time of a slice "in a process that already holds the index, on that host,
on huge pages". W on separate machines needs an all-to-all transfer between the same hosts. Both need
code to run on 64 hosts, and one command has to work on a local pool and on real machines.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Reaching the hosts for the probe and the TCP baselines | A fork of a 7 MB guest, which generates its data afterwards | ssh, which not every pool has, and which a local pool would replace with a second code path |
| The reference process | The clone itself, after it has fetched the whole index and collapsed it into huge pages | A separate process per host, which needs the 2 GB index file on every host |
| When the reference runs | In all clones at once | One at a time. On a local pool that would count the contention for cores as fork overhead |
| Timestamps | `CLOCK_REALTIME`, corrected by UDP round trips | The monotonic clock, which a clone continues from the fork instant. A "finished" message, whose delay under load would be counted |
| Verifying the aligner | A checksum of each clone's whole serialized index, and slice 1 aligned again | Aligning all slices again, which takes 64 times as long as the job |

The reference is the fastest of three, so noise makes the overhead larger and never smaller.

## Mistakes

- **The clock offset was measured by all clones at once.** They queued at the parent, and the bound
  on the error was 270 ms. With turns of 20 ms it is 17 ms on an idle pool. It still reached 166 ms
  while a slow host was catching up, so the benchmark prints it. UDP probes replaced the messages and
  the turns, and leave 2 ms.
- **The sibling-prefetch case reported 468 of 1,000 pages missing.** The protocol was right. Clone 1
  ran on the standby's host, which had fetched those pages without a fault, so nothing had been sent
  to the siblings. That case and the fault probe now run without a standby. The fault probe also
  triggered prefetch of its own region, and had nothing left to time.
- **udpcast first took 6.0 s for a W of 2.1 s.** It waits 2 s after its last receiver has connected.
  Both peers are now timed from the start of their data phase, which favours them, since fork overhead
  includes the start. udpcast also needs explicit groups on hosts without a broadcast address.
- **The peers are CPU-bound at MTU 1500 on a local pool**: 17 to 23 s for udpcast and 19 to 29 s for
  uftp, for 8 receivers and a W of 2.1 s on a busy machine. They send one packet per system call. That
  says little about a real network, so the comparisons use MTU 9000.
- **Small indexes inflate copies.** About 4 MB of program and libraries travel too: 1.09 copies for
  48 MiB, and 1.01 for 512 MiB.
- **The first generated genome gave a 2.79 GB index** with 22% repeats. The hash tables are a step
  function of the genome size, so the share of repeats was raised to 45% instead, which gives 3.00 GB.
