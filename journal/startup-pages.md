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
