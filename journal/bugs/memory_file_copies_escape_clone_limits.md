# Copies of unlinked files were charged to the daemon

- Found by: a tester (a model), area `access`.
- Symptom: a clone that stated 32 MiB wrote and held 384 MiB in its processes' copies of one `tmpfile()`.
- Cause: a page of a memfd is charged to whoever allocates it, and a thread of the daemon filled the copy.
- Fix: the restored process calls `fallocate` first. That costs one round trip to the restorer for each such file. A job
  that states its memory must now include these copies.
- The script now prints 0 MiB, since the first copy alone exceeds the statement.
- Test: `test_copy_of_an_unlinked_file_counts_against_the_stated_memory`, on the emulated kernel. I did not run it on
  the old code.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.
