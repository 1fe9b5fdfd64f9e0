# A moved offset reads as an empty file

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

**Remainder of that fix.** `lseek` on the descriptor itself, as by `os.lseek`, a new file object or a subprocess, still reports the offset
(`moved_offset_is_reported_by_lseek.sh`). So does `seek(0, os.SEEK_CUR)` of a file that is open for writing too, because `flush` calls it.

**Attempt, undone.** `pthread_atfork` handlers of `libflockfork` read the offset of each read-only file just before and after the system call. If both were
equal, the child reopened the file there. Python's file objects still raised. On a machine with a load average above 100, `lseek` then reported 2**63 - 1 in 0 of 20 calls of `map`
beside a thread that read every 0.5 ms, in 1 of 20 with reads of 1 MiB, and in 4 of 20 with a continuous reader; without the change, in all 60. Writable and locked files were not covered.

A tester (a model), area `rmemory`, showed that this turned an error into a wrong answer. An item that continued a pysam file beside a reader thread silently skipped a block of
340 records in 4 of 60 calls; without the change, all calls raise `OSError`. The offset was exact, but the absent thread held a block that it had read and not yet delivered.
The same objection applies to any exact offset beside an absent reader thread.

**Rejected**, by reasoning and without a build: a second capture with a paused parent. It gives such an exact offset. It also needs a second `fork(2)`, which is unsafe without the fork hooks
and visible with them. Each parent with a reader thread would get the pause's known issues, `child_hook_waits_for_paused_thread` among them.

**Second fix.** The special offset is gone. The descriptor is *revoked*: it becomes `O_PATH` of a socket, so the kernel fails `read`, `pread`, `lseek` and `mmap`,
and a reopen through `/proc`. `wc -c` does not trust the size of a socket, and fails. Nested forks keep the descriptor as it is; they used to turn such a handle into a closed
socket, which reads as empty. The objection to `O_PATH` above still holds for `fstat`, which cannot fail and now describes a socket of size 0. Python's file objects
therefore raise in `fileno` too, so only code that has the bare number sees it. Items that used `pread` or sought first now get an error, which names `initializer`.

A `BufferedRandom` accepts writes into its buffer, and its `flush` seeks even without any. So a flush after the task cannot tell whether an item has written. It gets
a buffer of one byte that is already full, and each write fails at once.

**Later forks**, found by a tester (a model): `python_map_refork_reads_at_moved_offset`. After a daemon's restart, the retained process had a private copy of the moved offset and
no other thread, so an item read from the middle of a record. That process now revokes each file whose offset differs from the parent's before the call. It does not learn the daemon's
verdict, which would need a new message. So a later fork can revoke a file that the first one did not, or the reverse; a usable file has the same offset in both.

**Tests.** The state program `moved_offset`, `test_file_whose_offset_the_parent_moves_fails_every_use` and `test_file_with_a_moved_offset_fails_in_later_forks` fail on 0.5.0.
