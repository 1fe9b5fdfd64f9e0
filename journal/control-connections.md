# The cost of gRPC connections

A coordinator calls 64 hosts at the start of a fork. In a large pool most of them are new to it.
`experiments/control_connections/connection_cost.cc` times 64 concurrent first calls against servers in
another process. The figures below are from a 32-core machine at a load average near 28; each cell is
the range of three runs.

## Handshakes

The guess was 1 ms per connection: two ECDSA operations and an ECDH. It was 3.5 to 4.7 ms, and 64
calls took 220 to 410 ms, against 4 to 16 ms on open connections. That alone exceeds the 150 ms target
for start latency.

`perf` showed that cryptography was a small part:

- gRPC 1.51 builds an `SSL_CTX` for each channel from PEM text: a third of the time.
- OpenSSL 3.0 sets up a decoder chain for every key and certificate that it parses, about 0.4 ms each.
  A client parsed five: its key, its certificate, the authority, and the two that the server sent.
- The server sent two because OpenSSL completes its own chain in each handshake, verifying it as well.

| Variant | 32 cores: wall, CPU (ms) | 2 cores: wall, CPU (ms) |
|---|---|---|
| One thread | 221–406, 222–287 | 227–236, 177–237 |
| Up to 8 threads (`ChannelPool::StartConnecting`) | 144–145, 1,038–1,085 | 128–153, 243–292 |
| One thread, with `openssl_overrides.cc` | 140–200, 143–199 | 143–206, 140–203 |
| Both (chosen at first) | 59–65, 269–280 | 99–141, 176–182 |

Threads alone were a wrong guess: eight gave a third less time for four times the processor time,
because the decoders hold global locks. In an earlier run they gave almost nothing (211–264 ms against
222–281 ms). They pay off only once most decoding is gone.

The overrides redefine three public OpenSSL functions inside the executable. Two return the object
that was decoded from the same text before, and the third turns off chain completion. If a later gRPC
stops calling them, the only effect is the old speed.

Not built:

- **Session resumption.** gRPC has no way to share a ticket key between servers, and the first
  connection to a host is the one that matters.
- **Sharing gRPC's handshaker factory.** Its reference count is private to the library.
- **Connecting to every host in advance.** An open connection holds 200 KiB on the client, so 1,000
  would be four times the memory limit of an idle daemon.

For the same reason the idle timeout went from 10 minutes to 60 s. A host that forks every 12 s keeps
its connections, and one that forked once returns to its idle size.

## Threads

A daemon had 50 threads after one fork, 32 of them named `event_engine`. gRPC sizes that pool from
`sysconf(_SC_NPROCESSORS_CONF)` (`thread_pool.h`, `cpu_linux.cc` in v1.51.1), so neither an option nor
an affinity mask reduces it, and 1,000 daemons exceed the default `pid_max`. Redefining
`gpr_cpu_num_cores` leaves two. The callback API would add up to 16 more threads, so servers use the
synchronous API.

## A client that never connected

The first tests against etcd failed for 60 s with "Handshake read failed", although etcd was up after
0.3 s and `openssl s_client` worked. The certificates were the first suspect. The trace showed a TCP
connection that started and never completed. gRPC has no I/O thread: a reconnection advances only while
some thread waits inside it. After one refused connection every call fails at once, without waiting, so
a retry loop that sleeps never drives the handshake. The loop now waits in `WaitForConnected`. A daemon
that started before etcd would have hit this.

## Later changes

- Servers issued two TLS session tickets that no client uses, and OpenSSL decodes the client's
  certificate again for each. They are off; the gain was not measured alone.
- gRPC's bandwidth probe is replaced by a fixed window of 4 MiB (`etcd-client.md` has its gain).
- At 1% loss, a third of cold 16-clone forks started after 1.2 s because of one lost SYN, and most others
  lost 200 ms to TCP's minimum retransmission timeout. The timeout is now 50 ms. The 1 s for a SYN has no
  socket option, so a slow reservation for which no spare host exists connects a second time.

## Removing the OpenSSL overrides

With the call tree, a coordinator makes few of a fork's handshakes before the start. So the overrides
were measured again, alternately with and without them, on 32 cores at a load average of 37 to 79.

| | With | Without |
|---|---|---|
| Client's CPU time per handshake, one thread, ms; six runs of `connection_cost` | 1.6–2.8 | 3.3–4.4 |
| The same with up to 8 threads | 2.2–3.7 | 5.3–14.2 |
| Start latency of a new pool's first fork, ms | 214, 262, 377, 324, 355 | 287, 306, 296, 293, 275 |
| Of the second fork, on open connections | 106, 119, 149, 124, 197 | 99, 95, 180, 152, 142 |
| CPU time of all daemons for the first fork, s | 6.6, 6.1, 6.9, 6.0, 6.4 | 7.2, 7.2, 7.5, 7.5, 6.3 |

The last three rows are from `bench/fork_benchmark.py --workload none --clones 64 --index-mib 4 --forks 2`.
The overrides still halve a handshake, which saves each host about 13 ms of CPU time in a first fork. The
noise hides any gain in start latency below about 70 ms; a quiet cluster was not measured. That does not
justify redefining a cryptographic library's functions, so they moved to
`experiments/control_connections/openssl_overrides.cc`. Servers issue session tickets again.
