# A moved offset reads as an empty file (fixed in part)

Found by a tester (a model), area `rmemory`, in the fix of `calling_thread_fork_mixes_descriptor_instants.md`.

**How it showed.** For a file that another thread read during the capture of Python's `map`, an item's `numpy.fromfile(file, count=10)`
returned an empty array, `tell()` returned 2**63 - 1, a read after a relative seek returned nothing, and `wc -c` printed 0.

**Cause.** Such a file is restored at `kUnknownFileOffset`. The kernel fails reads there, but reports the offset and seeks from it,
and NumPy takes a failed `fread` for the end of the file.

**Fix.** In a clone, `tell` and relative seeks of the parent's file objects raise `OSError` while the descriptor has that offset.
NumPy calls `tell` first. The cost is one `lseek` for each open file in a clone, and an item that only saves and restores the position now fails.

**Rejected**, by reasoning and without a build:

- A detached descriptor, which is an epoll set. `lseek` succeeds on it, so NumPy would still return an empty array.
- `O_PATH` of `/dev/null`. Reads and seeks fail, but `fstat` cannot, and would report a size of 0, which is a new wrong answer.
- `O_PATH` of the served file. `wc -c` would subtract the result of its failed `lseek` from the size.

All three would also fail the items that use `pread` or `mmap` or seek first, whose results are right.

**Test.** `test_offset_that_the_parent_moves_is_not_reported` failed on the old code in its four cases.

**Open.** `lseek` on the descriptor itself, as by `os.lseek`, a new file object or a subprocess, still reports the offset
(`moved_offset_is_reported_by_lseek.sh`). So does `seek(0, os.SEEK_CUR)` of a file that is open for writing too, because `flush` calls it.
One fix is left to try: repeat the capture with a paused parent if an offset has moved.
