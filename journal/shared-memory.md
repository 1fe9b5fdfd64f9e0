# Large shared memory in a clone

Shared memory above 16 MiB was paged as private memory. A clone's `fork(2)` children got a copy, and
`MADV_DONTNEED` lost writes unless `mlock` made it fail, which children did not inherit.

| Option | Verdict |
|---|---|
| Refuse it | Python's `mmap.mmap(-1, size)` and `multiprocessing` arrays are shared memory. |
| Fetch it before the clone starts, like small objects | Exact and simple, but 3 GB add 24 s to the start at 1 Gbit/s. |
| **A memfd mapping that is registered with the userfaultfd** | Chosen. A hole in the file is an unfetched page, and a fault of any process fills it for all. |

Four things could still confuse a hole with zeros:

| Case | Treatment |
|---|---|
| `MADV_REMOVE` raises the same event as `MADV_DONTNEED`, but only one of them zeroes | `F_SEAL_FUTURE_WRITE` after the `mmap` makes it fail with `EPERM`. Existing mappings stay writable. |
| `mremap` with an old size of 0, or growth after shrinking, maps file pages at an address that no event names | Zeros for unknown addresses go only into anonymous memory, one mapping at a time. A hole there fails the attempt. |
| A nested capture reads the file | It reads such a mapping through the guest, which waits for the pages. |
| khugepaged fills holes when it collapses shared memory | `MADV_NOHUGEPAGE`. |

`UFFDIO_COPY` wakes only the faults of its own userfaultfd. The second process to fault on a page gets
`EEXIST`, and now needs an explicit wake-up.

An object that is open, or of which a byte is mapped twice, is still fetched before the start: a
`read` of the descriptor would see the holes.
