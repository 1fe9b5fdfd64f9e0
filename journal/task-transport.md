# Carrying tasks

## Problem

In the main job the submitting host sends 15 GB and receives 18 GB in about 50 s, on 8 cores that also decompress the
input and the output. Each second of processor time per GB therefore takes 8% of that host. The C API must also pass
20,000 empty tasks a second, and a deployment has only one TCP port open.

All figures are from one 32-core virtual machine (AMD EPYC) with a load average of about 25 from other work. They
compare options, and overstate absolute costs.

## Between daemons

`experiments/task_transport` exchanges tasks of 5 MB each way with 64 connections on loopback, in chunks of 256 KiB.

| Option | Processor seconds per GB on the submitting side |
|---|---|
| gRPC streams, with the pool's window and frame sizes | 2.50, 2.22, 2.35 |
| Plain TLS 1.3 with AES-128-GCM and a 128 KiB buffer | 1.12, 1.12, 1.01 |

Plain TLS saves about 40 processor seconds per job, and was chosen. Kernel TLS was not tried: this kernel lacks it.

A second port would have needed new firewall rules, and `control_port + 1` belongs to the next daemon where several
share an address. So the daemon accepts on `control_port` itself with `TCP_DEFER_ACCEPT`, looks at the first byte, and
passes every other connection to gRPC's `ExternalConnectionAcceptor`.

One stream serves all threads of a clone. A stream for each thread would have been a simple relay, but costs the
submitting host a handshake and a thread for each, and allows neither prefetch nor batches.

## Between a process and its daemon

| Option | Processor seconds per GB, both ends |
|---|---|
| The Unix socket, into reused memory: two copies | 0.53, 0.50, 0.51 |
| A new memfd for each task, mapped by the receiver: one copy | 1.20, 1.09, 1.17 |

Fewer copies lost, because allocating and freeing pages costs more than copying. The daemon therefore reuses blocks, and
`ff_receive_task_run` reuses the caller's buffer. A shared ring could save at most the remaining 0.5 s/GB, and was not
built: the root daemon would encrypt from memory that a guest can change.

The whole daemon takes 1.73, 1.92 and 1.99 s/GB in `bench/task_benchmark.py --cases bulk`, including the local pool's
virtual switch; software interrupts were 32% of its profile. Three further changes stayed within the noise, each
measured alone and alternately, and are in `experiments/task_transport/larger_buffers.patch`:

| Change | Daemon, s/GB |
|---|---|
| None | 2.07, 1.65, 2.01 |
| `SO_RCVLOWAT` of 256 KiB during a payload | 1.66, 1.85, 1.92 |
| 512 MiB of free blocks instead of 64 MiB | 1.66, 2.00, 1.93 |
| A larger send buffer on the guest socket | 1.76, 1.77, 1.92 |

The first deserves another measurement on a real network with an MTU of 1500.

## Short tasks

Other calls open a connection each, which starts a thread in the daemon. Task calls keep sessions instead. Submissions
use credit and wait for no reply, small outputs travel to the parent in batches, and workers prefetch.

That was expected to be ample, and gave only 15,000 to 28,000 tasks a second. The profile was mostly scheduling and
interrupts: every task still woke each thread on its path. The daemon now reads ahead on a session and starts runs once
for all buffered submissions, and a worker with prefetched tasks sends its outputs every 3 ms. The two were measured
only together: 52,000, 76,000 and 53,000, and beside another benchmark 40,000, 48,000 and 45,000.

## A restart of the submitting daemon

It ends the queue, with an error and never a wrong output. To survive it, the library would have to keep every input
until its output is received. That is a third copy of 15 GB on the limiting host, and unbounded memory for a parent
that submits everything before it receives. A log of inputs on disk has the same costs. Neither was built.
