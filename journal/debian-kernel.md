# Testing on Debian's kernel

The documents promised Linux 6.1, and every test ran on 7.3. On 6.1.197 a clone of a clone read zeros from a file
mapping. The existing test `nested_fork` failed there at once, so the gap was the missing kernel.

## What differs in Linux 6.1

Found by reading `fs/userfaultfd.c`, `mm/userfaultfd.c`, `mremap.c`, `madvise.c`, `khugepaged.c` and
`fs/proc/task_mmu.c` of 6.1.197. Each test failed on 6.1 before its fix, and passed on 7.3.

| Difference | Effect | Fix | Test |
|---|---|---|---|
| Registering again with fewer modes clears the others; 7.3 fails | The ownership probe removed the mark of a file mapping's first page | `UFFDIO_COPY` with write protection gives `EINVAL` exactly without the mark, so the probe repeats the present mode | `nested_fork` |
| A shrinking `MREMAP_FIXED` is reported with its old size | Unfetched pages after the destination got the bytes of the dropped tail | See below | `shrinking_move` |
| Collapsing shared memory fills its holes even if it is registered | Zeros after the guest's `MADV_HUGEPAGE` and `MADV_COLLAPSE` | The file offset is misaligned, which rules out huge pages | `collapsed_memory` |

The last fix fails if the guest first moves the mapping to the one address in 512 that matches the offset. The kernel
chooses such an address itself if `shmem_enabled` is not `never`. The image therefore records each shared
extent's file offset, and before Linux 6.4 such a move fails the attempt (`moved_shared_memory`).

### Shrinking moves

The events are REMAP with the old size, UNMAP of the tail if that was registered, and UNMAP of the head.

| Option | Verdict |
|---|---|
| Take the size from the UNMAP events | `MREMAP_DONTUNMAP` and two `munmap` calls raise the same events. |
| Probe the destination when the events have ended | Growth in place raises no event, and looks like the longer move. |
| Read every thread's `syscall` file before each event | It taxes each `munmap` and `madvise`. |
| **Read those files only between a move and the next event** | Chosen. The moving thread waits in `mremap` until its last event is read. If a thread was running, and so could not be read, a partial UNMAP of the source counts as ambiguous. |

### Reservations

Without `PAGEMAP_SCAN`, the capture reads 2 GiB of page map for each TiB of private address space: 0.65 s, measured with the same reads
on 7.3. `sparse_memory` reserves 8 TiB, and takes 51 s of the emulated clock, near its fork's timeout of 60 s.
Neither shortcut was built: `mincore` misses swapped pages, and `smaps` counts only whole mappings.

## The emulator

| Option | Result, on a machine with a load average of 45 on 32 cores |
|---|---|
| 2 cores on the real clock | A pool started in 54 to 64 s, and a correct test exceeded its 120 s timeout |
| 1 core on the real clock | 33 s, and one small fork took 63 s |
| **1 core with `-icount shift=0`** | Chosen. 1.7 s and 2.0 s of the emulated clock, which ran at about a ninth of the real one |
| 2 cores with `-icount` | No output within 150 s |
| Without address randomization and `init_on_alloc` | 89 s against 110 s in one run. Rejected: users have both |
| Without ERMS, or without AVX | No clear difference in a pool's start |

- With SMAP, QEMU 7.2 reads the stack of a user-mode `iretq` as the supervisor, and the kernel panics.
- On one core, `changing_threads` had not ended after 7 real minutes, nor reached its timeout on the emulated clock. Its
  threads switch without a pause. It runs on parallel cores instead, which its races need anyway. On the real clock
  it then exceeded its 120 s in one of two runs, so `tsc_early_khz` slows that clock too. In that run one fork
  took 110 s and the next 7 s. The guest gets a signal every 500 us, which may have starved it; that is not proven.
- The stage takes 6 minutes on 32 cores that other work shares. Its shards take 166 to 360 s, so a shared queue of tests
  would save about a quarter.
