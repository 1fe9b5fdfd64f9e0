# Start-up pages: which pages to send behind the descriptor

A clone's first faults are sequential, so each costs a network round trip of about 3 ms.
`capture_benchmark` counts the faults on pages that are neither predicted nor zero, for a program that
calls `_exit` as soon as `ff_fork` returns. `start-latency.md` has the effect on separate machines.

| Prediction | Pages | Misses, C | Misses, Python with NumPy through ctypes |
|---|---|---|---|
| Each thread's stack, TLS and code page; libflockfork | 16 to 23 | 31 | not run |
| **Also the small mappings of the program, ld.so and libc, and the targets of pointers in the caller's stack and the global offset tables** | 157 (Python: 259) | 1 | about 70 |

The first guess missed the dynamic linker: a program's first call of any function binds it lazily,
which cost 10 pages of ld.so and 7 of libc's symbol tables. Sending libc's whole text (1.4 MB, 11 ms
at 1 Gbit/s) would save the one remaining miss, and was not built. Python's misses are in the
interpreter's text and objects; `python-start-latency.md` describes the prefetch of the former.

## On demand against a hot set

64 clones of a 4 GB parent on separate machines, with the variants taking turns fork by fork. "Resume" is
the seven pages that a clone needs to report. All blocks went through relays.

| Resume pages | The other 225 startup pages | Start latency of each fork, ms | Median |
|---|---|---|---|
| On demand | On demand | 157, 229, 265, 289 | 247 |
| First, in blocks of 3 | On demand | 182, 208, 224, 247 | 216 |
| With the others | Paced, in blocks of 9 KB | 117, 125, 130, 138, 145, 149, 157, 159, 189, 199, 200 | 149 |
| First, in blocks of 3 | Paced, in blocks of 9 KB | 116, 117, 126, 164 | 122 |
| **First, in one block** | **Paced, in blocks of 9 KB** | 115, 125, 130, 145, 155, 178, 195 | 145 |
| First | Paced, in blocks of 4, 6 or 8 pages | 108 to 215 in 25 forks | 140 |
| First, in blocks of 3 | Unpaced, in blocks of 4 or 8 pages | 133 to 202 in 8 forks | 178 |
| First, in one block | Unpaced, in blocks of 16 pages | 161, 162, 171, 179 | 167 |

The hot set gains about 100 ms, because a fault through the relay takes 4 to 10 ms. It stays on by
default; `transport.startup_push=false` gives the first row. Among the paced variants the block size is
lost in the noise, so the simplest was kept. I expected unpaced blocks to win, but they made single hosts
stall. Blocks of 16 pages exceed what a relay may send at once, and arrived after the release.

The server now sends the resume block itself: a relay needs as long for its 63 copies, and is busy with
its own restore.

Later the resume pages moved into `RestoreClone`, compressed; `start-latency.md` has the reason.

## Offers

| Startup pages for warm hosts | 64 clones on machines: last release, last return, ms | 64 local clones, ms |
|---|---|---|
| All as data | 127, 128 | 141, 162 |
| All offered | 113, 123 | not run |
| **Code and constants offered, the rest as data** | not run alternately | 127, 129 |

With all pages offered, the stack and the data always miss, and the extra round trip delayed the return
from `ff_fork` by 12 to 52 ms after the release in half of the forks.

## The callers of ff_fork

Under `map` the code after `ff_fork` is the shim's, and under Python that of `ctypes`. The prediction
therefore takes the small mappings of up to three files with a code address in the caller's stack, not only
those of libflockfork. A `map` clone still has about 50 misses before its `open` returns. Half are the lazy
binding of libstdc++'s own imports, which reads the hash table of every library. Two pages for each
library would avoid them, but would enlarge every C++ program's set by a third.

The first version of this followed the files' pointers in address order, under one limit. The program's own
imports used it up, and `ff_fork` then missed five pages of libc after the release. On machines the median
was 179 ms in 100 forks, and 141 ms in 25 once libflockfork came first. Locally it had gone unnoticed, because
a fault costs 0.5 ms there. `test_startup_pages_cover_the_return_from_ff_fork` now counts the misses.
