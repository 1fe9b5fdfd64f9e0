# The start latency of Python

## Problem

The target is twice C's start latency at most. On a quiet 32-core machine with 16 clones and 1 Gbit/s
links, the medians of 10 forks in three runs were at that limit:

| Parent | C | Python |
|---|---|---|
| 10 MiB | 42–45 ms | 82–87 ms |
| 4 GB | 53–58 ms | 107–112 ms |

The daemon's log showed the same time to the commit for both. The gap came afterwards: a clone
returns through `ctypes` and the interpreter, whose pages the prediction of start-up pages does not
reach, and it fetches them one round trip at a time.

## Options

**Do less after the call.** Timers in a clone showed that constructing `Cluster` took as long as the
return from `ff_fork` itself, about 40 ms each under load. Constructing it before the call, with lazy
properties, changed nothing: 151, 183 and 161 ms against 150, 165 and 120 ms, alternately. The guess
was wrong. The cost belongs to the first Python code that runs, whichever that is. The change was
dropped.

**Prefetch the interpreter.** `fork()` passes the mappings of the file that holds the interpreter,
about 7 MB, to `ff_prefetch_memory`. They travel while the hosts restore and the member list is
committed. Medians of 15 forks, alternately, on a machine with a load of 60 to 80:

| | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| Without | 136 ms | 130 ms | 145 ms | 175 ms |
| With | 94 ms | 107 ms | 137 ms | 152 ms |

This was kept. It also serves the clone's own code, and a warm host takes those pages from its cache.
The remaining faults are on heap objects.

## A later measurement

With the prefetch in place, on an otherwise idle machine and one pool of 17 hosts, the medians of 10 forks
in two alternating runs were 174 and 162 ms against C's 52 and 86 ms for a 10 MiB parent, and 213 and 207 ms
against 77 and 84 ms for 4 GB. An idle machine had given 82 to 112 ms against 42 to 58 ms before the
prefetch. The transport changed in between too, so whether the prefetch costs more than it gains on an idle
machine is open.

## Which pages

Without any prefetch, a clone that leaves its `with` block at once faults on 291 pages.

| Mapping | Pages | Faults |
|---|---|---|
| The interpreter's code | 691 | 79 |
| Its constants | 627 | 5 |
| Its static data | 319 | 54 |
| Object arenas | 1,280 | 89 |
| The first 2.4 MB of the heap | 600 | 30 |
| `ctypes`, libc and the symbol tables of other libraries | | 34 |

The first prefetch thus spent 38% of its bytes on five faults, and covered none of the objects. It now has
the code, the static data, and the heap and arenas as they are at import, within 4 and 8 MiB. Medians of 7
forks of a 10 MiB parent with 16 clones, in turn on one pool, on a loaded machine:

| Prefetch | Warm hosts, ms | Cache off, ms |
|---|---|---|
| None | 145, 143, 167 | 152, 209 |
| The interpreter's file | 126, 142, 142 | 159, 193 |
| **Code, data and first objects** | 106, 120, 117 | 177, 150 |
| C, for comparison | 64, 75, 77 | 59, 52 |

So the earlier prefetch did not cause the slower figures above, and it gained little. About 22 faults remain.
On cold hosts the gain is uncertain: 3,100 pages are sent for the 291 that are needed.

Not built: the exact set, from a rehearsal in a `fork(2)` child with protected pages or from a local clone that
runs ahead until its first system call. Either would run code that no member list has admitted, and the
first would double the pause of a large parent.

## Which part of the prefetch pays

Medians of five forks of a 10 MiB parent on warm local hosts, in turn, in ms:

| Clones | C | No prefetch | Code | Code and data | Objects | All (chosen) |
|---|---|---|---|---|---|---|
| 16 | 40 | 127 | 115 | 115 | 107 | 105 |
| 1 | 29 | 81 | 81 | 67 | 82 | 75 |

No subset comes near twice C's time at 16 clones. The 291 pages cost 87 ms as faults, and the 3,100 that
contain most of them cost 65 ms to send and install. Only the exact set would do better.
