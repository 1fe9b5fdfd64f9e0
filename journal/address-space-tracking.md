# Following a clone's address space

## Problem

Unfetched pages must follow `mremap`, and must not come back after `munmap` or `MADV_DONTNEED`. The
obvious design applies each userfaultfd event to one interval map, under a lock that also covers
"look up the address, then `UFFDIO_COPY`". That is right for one thread.

It is wrong for several. The kernel queues an event after it has dropped the address space's lock, and
a move is two events (REMAP, then UNMAP of the source) with a round trip to the daemon between them.
Thread 2's `mremap` usually lands in the hole that thread 1 has just left, so the daemon can read
REMAP(B to A) and then thread 1's UNMAP(A). Applied in that order, B's pages are dropped and read as
zeros. Events carry no thread ID or sequence number.

The test is `ConcurrentMovesNeverYieldWrongPages`: 8 threads grow 256 unfetched mappings 8 times each,
run in 6 parallel loops on 5 to 20 cores of a loaded machine. The single map was never run; it was
rejected on reading.

## Steps

| Design | Runs with a wrong page |
|---|---|
| Each move starts a layer; an event applies to the oldest layer that it overlaps; merge when no event is outstanding | 1 of 60 |
| Also fail the clone if the newer occupant leaves before the merge | 7 of 600 |
| Also fail if an event finds its start already taken (growth in place raises no event) | 11 of 600 |
| After `ENOENT`, ask the kernel again whether an event is outstanding | 2 of 1,200 |
| Compare each event with all earlier ones since the merge, not only those of its own layer | 0 of 1,800 |

Wrong guesses:

- I took the first design to be exact. It is not: with REMAP(B to A), REMAP(A to C) and REMAP(A to D),
  nothing says which of C and D holds B. No algorithm over these events can be exact, so the remainder
  has to fail instead of guessing.
- I blamed the attribution for the failures in rows 2 and 3. Most had another cause: the kernel looks
  up the mapping before its last check for an outstanding event, so a probe can return `ENOENT` for a
  mapping that moved a microsecond ago. The merge then dropped a live region.

In the last design 126 of the 1,800 runs ended with the explicit failure, which restarts the clone. It
needs threads that remap inherited, still unfetched memory at the same instant.

## A wrong page with one thread

A differential fuzzer, with the parent as its oracle, found zeros in a single-threaded clone. A range moved
away and back, its mapping merged with its neighbour again, and the next move took both before the layers
had been merged. The event applied to the oldest layer alone, and the merge dropped the rest. The same
cause failed about 10% of the fuzzer's programs as ambiguous.

- An event now applies to the oldest layer at each address.
- That is wrong if the event is late and the address was unreported growth of its mapping, into whose
  hole another thread has moved. The earlier rule had this flaw too, for an event entirely within such
  growth. The merge now probes each range that an event took from a newer layer. If something unknown is
  mapped there, it is either new growth or the region itself, and the attempt fails.
- That probe would fail correct programs that move a block twice and then grow another into its hole.
  Events of one thread are ordered, so a clone with one thread before and after a read skips the layers.
  A descendant's PID is unknown, so there all descendants must have one thread.

The fuzzer also showed that `mremap` growth of a restored file mapping read zeros where the parent reads
the file. The image has only the mapped part, so such an access now fails the attempt. The first
check required the preceding region and the address to lie in one mapping, so `mprotect`, `munmap` or a
partial move hid the growth. Now an address is file growth if all pages are registered from a possible
start up to it. A start is the end of the preceding file region, or the recorded end of a removed range
that may have belonged to a file mapping. One flag for the whole process would do too, but any `dlclose`
would set it. An address in one mapping with the preceding anonymous region still gets zeros, because
`realloc` grows blocks across unmapped files. A moved source cannot be probed, so there a possible start
alone decides. That still read zeros above a `MADV_DONTFORK` gap within the growth, and where the
kernel had merged the growth with anonymous memory, and it failed some anonymous growth.

## Letting the kernel mark file mappings

Both checks inferred from history what only the mapping itself can tell. Options for a mark on the mapping:

| Option | Verdict |
|---|---|
| Register with `UFFDIO_REGISTER_MODE_WP` too, and protect nothing | Chosen. The flag survives growth, splits, moves and `fork(2)`, prevents merging, and `UFFDIO_WRITEPROTECT` reads it through the userfaultfd alone, so descendants need no PID. `MADV_COLLAPSE` still works. |
| A private mapping of a memfd | Not built. Growth would fault by itself, but pages would need the page cache, and huge pages would depend on the shmem setting. |
| `mseal` | Not built. It forbids `munmap` and `mprotect` too, which `dlclose` needs. |
| `PR_SET_VMA_ANON_NAME`, or an unused `madvise` flag | Not built. Reading it needs the PID, and the guest can change it. |

A fault outside the image now costs two probes and needs no history, so the recorded starts and the search
are gone. The new tests showed three more forms of the same bug:

- A clone's clone took the growth for untouched memory. The capture now reads the mark from `smaps`.
- A file mapping that was all scratch or all holes was left out of the image, and so was not registered.
- The pages past the end of a file were plain `PROT_NONE` memory, which `mprotect` made readable.

A fourth followed from reading: an untouched GiB of paged shared memory is not registered, and could grow over
the unfetched pages of the same memfd. Each such hole now has its own memfd.

Wrong guess: that registering a marked page again without the mark changes nothing. Linux 7.3 returns
`EBUSY`, so every nested fork was refused until the capture tried both modes.

## `realloc` in a program with threads

With an idle second thread, 85 of 603 random programs failed as ambiguous. I expected ordinary programs to be
safe, because they touch what they allocate, and the fault waits for a merge. That holds only if they do.
`concurrent_realloc` grows 64 inherited buffers of 2 MiB four times each. Failed attempts, on a loaded machine:

| Program | Before | After |
|---|---|---|
| 1, 8 or 32 threads that write to each new part | 0 of 60 | 0 of 60 |
| 1 thread that only reserves, beside a sleeping or a running thread | 40 of 40 | 0 of 120 |
| 8 threads that only reserve | 20 of 20 | 0 of 60 |
| 32 threads that only reserve | | 0 of 40 |
| 1 or 8 threads that only reserve, in a `fork(2)` child | | 0 of 80 |
| 8 threads that only reserve, during a nested fork | | 0 of 80 |
| `random_mappings` with an idle thread | 19 of 120 | 1 of 120 |

The cause is not concurrency. A merge needs a moment without outstanding events, and between two calls of one
thread that moment lasts a microsecond. So a whole loop became one batch, in which a buffer moved twice and
another's unreported growth covered its first destination.

| Option | Verdict |
|---|---|
| Stop the moving thread with ptrace between its two events, until the merge | Chosen (`MoveThrottle`). It only creates the moment, so a missed thread cannot cause a wrong page. |
| Treat events as ordered while all other threads sleep | Not built. It would pass the fuzzer, but not a program with a running thread. |
| Attribute events to threads through `/proc/TID/syscall` | Not built. Correctness would then depend on a scan that races with the queue. |
| Probe in a tight loop after each event | Not built. The woken thread often preempts the daemon on its core. |
| A seccomp listener for `mremap` | Not built. It would be exact, but outlasts `execve` and takes the process's only listener. |

A nested fork needs the same threads. Making its capture wait for a stopped thread failed 10 of 40 attempts:
the threads that it had attached to ran on unthrottled and prevented the merge. It now stops those first. What remains are
moves of different threads that truly overlap, and `MREMAP_DONTUNMAP`, which has one event.

My first three measurements showed no failure because buffers of a few hundred KiB came from the `brk` heap,
so that `realloc` never called `mremap`.

## Not built

- Map inherited memory from `/dev/zero`, so that `/proc/PID/maps` shows a file offset that survives
  `mremap`. That would be exact, but only for processes whose PID the daemon knows, and a fork event
  names none.
- Ordering a fork event against another thread's move. A child may not read memory that was being
  reallocated during the fork in any case: without Flockfork it could be unmapped there.

## Smaller decisions

- **Zeros outside every region.** Stack growth and `mremap` growth in place raise no event. Since every
  move is reported, a registered address outside all regions can only be growth.
- **Zeros are filled to the end of the 2 MiB block.** At one trapped fault for each page, 1 GiB of
  scratch would take 26 s (calculated from 100 us a fault). Unregistering the range would be faster
  still, but splits the mapping, and `mremap` over several mappings fails.
- **A pending fault is woken every 50 ms** and stays pending only if it is raised again. This replaces
  separate handling of signals, exits, moved addresses and lost requests.
- **`MADV_DONTNEED` on a restored file mapping** brings the image's page back. Zeros, which anonymous
  memory gives, would be wrong data for a program that drops its mapped index from memory.
- **`MADV_WIPEONFORK`** raises no event, so the daemon reads the clone's `smaps` at each fork event.
  The event of a descendant does not say which process forked, and at first its advice was ignored, which
  gave its child image bytes in place of zeros. That advice in any descendant now fails the attempt.
  Failing on `MADV_DONTFORK` too broke forks from clones, whose snapshot process gives that advice itself.
- **`MADV_DONTFORK` in a descendant** leaves a gap in its child that the child's regions still cover, so
  `mremap` growth into it got image bytes. The child's own userfaultfd says whether a page is mapped, but
  cannot prove a range empty, and a 3 GiB gap would take 786,432 probes. The advised mappings of all
  descendants give the candidate bounds instead, and one probe between each two decides. The fork waits at
  the barrier meanwhile (`keeper.md`), so the child has changed nothing yet. The descendants come from the
  clone's own `/proc`. Scanning the host's missed nested PID namespaces, and a process whose first thread
  had exited showed no mappings.
