# A cgroup for each clone

Clones had no limits. One grew to 3.9 GB on a host with `memory_limit_mib=1024`, and 190 spinning processes slowed
another user's job 100 times.

## Figures

All are **emulated**: `bench/clone_isolation.py` on Linux 6.1 under QEMU, with one core and a clock that counts
instructions. The job takes 4.9 s alone, so an equal share gives a ratio of about 2. A killed clone is forked again at once.
The same core also runs etcd, the parents' daemon and the benchmark.

| The other user's clone | Job's time against alone, three runs | Before fault threads were charged, one run |
|---|---|---|
| Spins in 190 processes | 1.97, 1.96, 1.98 | 1.97 |
| Allocates; 14 clones in each run | 2.16, 2.18, 2.17 | 2.17 |
| Forks, after `execve` | 1.98, 2.00, 1.98 | 1.98 |
| Forks inherited memory | 2.07, 2.07, 2.09 | 9.91 |
| Forks and waits in a loop | 2.10, 2.12, 2.11 | 3.11 |
| Forks, and each child allocates; 6 or 7 clones | **2.43, 2.46, 2.30** | 2.31 |

Without cgroups, a job of 0.3 s beside the spinning processes took 104, 119 and 115 times as long. The daemon stayed up in every run.

The last row misses the target of 2.2. Of its 11.2 to 12.0 s, etcd and the parents' host took 1.1 s, against 0.5 s beside a
clone that is forked once. Another 0.9 to 1.1 s were in no service's cgroup. Kernel workers and systemd had most of the
CPU time outside those; what they did was not traced.

An empty further process takes 8.6, 7.5 and 8.5 ms from its start to its exit, and 6.7, 7.5 and 7.8 ms without cgroups. Init
creates it with `CLONE_INTO_CGROUP`, and the cgroups of ended processes are reused.

## The daemon's CPU time

The first design assumed that weights suffice, and its fork bomb called `execve` first. But each `fork(2)` of inherited
memory makes a fault thread read `smaps`, at the daemon's weight: 42 s of the job's 48 s.

| Option | Assessment |
|---|---|
| Put the fault thread in the clone's cgroup | The threads of one process cannot be in different memory cgroups |
| Give the daemon the weight of one user | A clone could still double its share, and leases would wait. Not built |
| A fixed duty cycle | It would slow programs that fork on an idle host. Not built |
| **Limit the thread to the part of its share that the clone leaves unused** | Chosen. A clone that waits for the thread uses less, and so raises the limit |

Control calls, messages, restores of further processes and the file guard are not charged.

`map`'s worker starts more tasks at once while cores are idle. Beside a spinning clone none is, so it would stay at two
tasks on any host. It now also counts its unused share. That has a unit test, and no measurement on many cores.

## Memory of clones without a statement

| Option | Assessment |
|---|---|
| One `memory.max` for all clones | The kernel kills the largest resident size, which includes a mapped image. An aligner would die for a smaller clone that grows, or for many small processes. Not built |
| `memory_limit_mib / max_clone_count` for each | A clone alone on its host would fail at a quarter of it. Not built |
| **A max-min fair `memory.max` for each, updated every 200 ms** | Chosen. `memory.high` of all clones stalls growth between updates, and wakes the daemon at once |

Admission counts what those clones use, so a new image does not end one of them.

## Which processes die

| Option | Assessment |
|---|---|
| The kernel's single victim | A parent that ignores its child's status could commit a partial result. Not built |
| The whole clone | The worker would forget its tasks' size, and start as many again. Not built |
| One leaf with `memory.oom.group` for each further process | In one of 24 runs the clone's first process was killed. The kernel's log of that run was not kept; probably a second victim was selected before the first one's memory was free |
| **Those leaves below a slightly lower limit of their own** | Chosen. The first process is no candidate there |

## Usage without cgroups

`ru_maxrss` includes the mapped image and is the peak of one process, and the kernel discards the CPU time of a killed PID
namespace. The daemon therefore also samples `/proc`.

## systemd in the emulator

With only `/run/systemd/system` as its unit path and no generators, systemd needs neither D-Bus nor journald, and a trivial
command takes 21 s with the boot. The 11 tests share one machine: 27 s of its clock, and 247 s at a load average of 30 to 70.
