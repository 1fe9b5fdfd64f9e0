# Letting random generators detect the fork

## Decision: two models

The leader thread and the handler rules below were replaced. They gave a clone a new ID and all threads, which no library
expects: numexpr started a second pool beside the inherited one, and 8 of 18 clones computed wrong numbers.

| Option | Verdict |
|---|---|
| **One thread: a new ID and all handlers. Otherwise: the same ID, no handler, and reseeding** | Chosen. An embedded OpenSSL is found by its generator's personalization string, and refused |
| Keep the ID in every clone | Generators that use `getpid` would repeat even in programs with one thread |
| Also run handlers without a prepare step beside threads | Not built. Such a handler can free a thread pool too |
| A new ID for `map` tasks with one thread | The program expects no fork, and can hold a recursive mutex |
| Avoid glibc's table by calling `fork(3)` with its system call emulated | Not built. It would have to emulate every system call of the handlers. The table remains for clones with one thread |

### Locks, OpenBLAS and generators in the two models

The two models lost a single thread's locks, gave the clones of `import numpy` one ID, and left several generators unseeded.
`tests/python/test_clone_model.py` now has the cases of every model in one parent.

| For the locks of a thread with a new ID | Verdict |
|---|---|
| The leader thread again, for single threads only | Not built. It would bring back [its own bugs](bugs/leader_thread_changes_clone_behaviour.md), three of which had no fix |
| Search the memory for locks with the old ID | Not built. It reads all of the parent at each fork. It is used for the dynamic linker's data |
| Export the lock functions from libflockfork | Not built. It has no effect under `dlopen`, and slows programs that never fork |
| **Redirect the imports, and update a lock at its next use** | Chosen. The parent redirects them, or each clone would fetch a page of every module |

| For the workers of OpenBLAS | Verdict |
|---|---|
| End them in the parent | Not built. The parent would change, and pay for new threads at each fork |
| Recognize them by their number | Not built. The packaged builds do not all export it |
| **Recognize them by their start routine, and keep them beside a main thread with a new ID** | Chosen. If there are other fork handlers, the clone first runs OpenBLAS's, which ends the workers |

The start routine is at an offset that glibc exports for debuggers. Without that symbol, the clones keep the ID.

Each clone or task of these runs had a plain run's values. The first two rows are `tests/python/test_threaded_libraries.py`.

| Parent | Process ID | Count |
|---|---|---|
| numexpr, Blosc, OpenBLAS, GNU OpenMP, jemalloc with its background threads and a JVM, in one process | Kept | 200 clones |
| The same under `flockfork map` | Kept | At least 200 tasks |
| Debian's pandas, with numexpr and OpenBLAS | New, and distinct in each fork | 200 clones |
| The same with jemalloc, so that each clone ends and restarts OpenBLAS's workers | The same | 200 clones |
| conda-forge's pandas and SciPy on OpenBLAS 0.3.30, with and without a further handler | The same | 20 clones each |

The builds of PyPI's wheels were not run. None of the 21 libraries on the test machine that import `__register_atfork` and could be loaded caused a refusal beside a second thread.

## Problem

`RAND_bytes` returned the same bytes in all clones, although it is safe after `fork(2)`. OpenSSL compares
`getpid()` with the value at its last seeding, and a clone had its parent's process ID. It also had the
contents of `MADV_WIPEONFORK` memory, and ran no fork handler.

`tests/state/random_generators.c` draws 42 tokens across clones, attempts, nested forks and child
processes. Release 0.3.0 gave 23 distinct ones with OpenSSL, `getpid`, `pthread_atfork` and
`MADV_WIPEONFORK`. The guess that the vDSO's `getrandom` was already safe was wrong: it gave 34.
A clone has `MADV_WIPEONFORK` memory in place of `MAP_DROPPABLE`, which a nested fork copied.

## The process ID

The main thread's ID is the process ID, and mutexes and write locks record thread IDs.

| Option | Verdict |
|---|---|
| Keep the ID, and reseed known libraries | Misses statically linked copies and all other libraries |
| Interpose `getpid` | Has no effect if libflockfork is loaded by `dlopen`, and `kill(getpid())` would fail |
| Give the main thread the new ID, as `fork(2)` does | It loses the locks that it holds. If another thread forks, those can be the dynamic linker's |
| The same, but keep glibc's copy of the old ID | Breaks robust and priority-inheriting mutexes, `pthread_kill` and `setuid` |
| A new leader thread that exits at once | Empties `/proc/self` |
| A new leader that the restorer creates | Costs the parent nothing, but glibc does not know it, so it stays root after `setuid`. A seccomp filter of its own would make `SECCOMP_FILTER_FLAG_TSYNC` fail |
| **A POSIX thread of the parent becomes the leader** | Chosen |

Only the last was built. The ID is drawn at each restore, so attempts and several processes of one
generation differ too. `ns_last_pid` is set to it, or the children of all clones would be numbered from 2.

Three things had relied on the main thread being the leader:

- A process ends with its last thread. The leader sleeps until the thread that forked exits, and then
  polls until it is alone.
- The pager resolves an `mremap` at once in a process with one thread, so it does not count the leader.
- Namespaces were checked on the leader only. They are now checked on the calling thread too.

The larger agent also moved its report to another page than its entry point, so the commit waited for a
page. That had depended on the linker's layout all along. The entry point now sends the report itself.

Cost for a parent with one thread and 64 MiB, from `capture_benchmark`. Each value is the median of
nine forks; the builds alternated, at a load average of 44 on 32 cores.

| | 0.3.0 | With the leader |
|---|---|---|
| Pause, ms | 1.88, 1.78, 1.95 | 2.24, 1.93, 2.03 |
| Restore, ms | 2.21, 2.35, 2.44 | 3.71, 3.37, 3.30 |
| Descriptor, bytes | 5,416 | 7,395 |
| Startup pages | 199 | 211 |

glibc also treats such a parent and its clones as multi-threaded from then on, so `malloc` and stdio take
their locks. That was not measured.

## Fork handlers

Neither glibc nor CPython can run its handlers without a real `fork(2)`, which discards the other threads.
Interposing `__register_atfork` misses everything if libflockfork is loaded late. So both lists are found
by a marker: in the C library's data segment, and through `gc.get_referrers`.

A clone runs the prepare and the child handlers one after the other, and the parent runs none. Prepare
handlers in the parent would hold the allocator's locks during the whole fork.

A child handler may assume that the other threads are gone, and nothing distinguishes a generator's
handler from a thread pool's:

| Rule while other threads exist | Verdict |
|---|---|
| Run none | A program with any background thread would repeat its random values |
| Run all | Allocators and OpenMP runtimes would reinitialize locks that live threads use |
| Skip modules that have a frame on another thread's stack | Depends on timing |
| Skip modules that can start threads | Skips a plain generator in any program that calls `pthread_create` |
| **Skip those only if they have a separate prepare handler** | Chosen. A generator needs only a notification, while a module that discards threads has to stop them first |

In Python the standard library's hooks other than that of `random` are skipped, and all others run.

### Handlers that remain skipped

A generator that takes a lock in its prepare handler and reseeds in its child handler is skipped by that rule, if it is part of
a program with threads. No test can separate it from a thread pool. The child handlers `is_seeded = 0; unlock(&mutex)` and
`worker_count = 0; unlock(&mutex)` are the same machine code, and one must run while the other must not.

| Option | Verdict |
|---|---|
| Refuse the fork | Refuses every threaded parent with jemalloc, whose handler is rightly skipped |
| Run all but those of known allocators and runtimes | A statically linked copy has no name, and running its handler corrupts memory |
| Run the handler in a `fork(2)` child, and watch for `getrandom` | Not built. Misses every generator that only sets a flag |
| **Run it if the child handler is also the parent handler** | Added. `fork(2)` runs that function beside live threads too |
| **Name the module on the clone's standard error** | Added |

With a second thread and jemalloc 5.3 preloaded, libbsd's `arc4random`, libsodium, libgcrypt (random bytes and nonces) and GnuTLS of
Debian 12 each gave 7 distinct tokens of 7 over two forks. Only jemalloc's handler was skipped. LibreSSL and Rust's `rand` were not run.
