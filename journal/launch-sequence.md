# The launch as a sequence and a state machine

## Problem

`CloneRecruiter` mixed its timing rules with gRPC calls and sleeps, so only pool tests reached them. It
told a full pool from a timeout by the words "short of" in a refusal. The steps of a fork were spread
over the guest session, `Prepare`, `Abort` and `Commit`.

## Options

| Option | Verdict |
|---|---|
| One state machine for the whole launch, with events for the capture, the record and the commit | Not built. Those steps have no timer and no choice, and their order would be hidden in handlers |
| A linear `ForkLaunch::RunSequence`, and a state machine for the choice of hosts | Chosen. `HostSelector` has every timer and retry, and its tests run on a simulated clock |

Writing its tests showed one more fault. A restore that failed with `ResourceExhausted` was taken for a
refused reservation, so the host kept the capacity until it expired.

## Cost of the whole restructuring

Release 0.3.0 against `6d5052d`, alternately on an otherwise idle 32-core VM. That commit also has the
host's roles, the coordinator's state machines and the annotated mutexes, and lacks the OpenSSL overrides
and the priority boosts. Start latency is from 40 forks of 32 clones on a new local pool, and overhead from
8 clones that scan 512 MiB at 1 Gbit/s. The hypervisor delayed the first run of each.

| | 0.3.0 | `6d5052d` |
|---|---|---|
| Median start, ms | 60.5, 52.7, 48.0, 51.1 | 59.1, 53.5, 53.0, 53.5 |
| A new pool's first start, ms | 433, 87, 76, 81 | 136, 127, 129, 112 |
| Fork overhead, s | 4.74, 4.56, 4.58, 4.54 | 4.62, 4.58, 4.61, 4.59 |

Only the first start differs clearly. It makes all TLS connections, and a handshake costs about twice the
CPU time without the overrides ([control-connections.md](control-connections.md)). Here 33 daemons share
the cores. I did not separate that cause from the removed boosts.
