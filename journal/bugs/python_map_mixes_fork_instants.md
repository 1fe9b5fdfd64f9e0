# Python's map mixed two instants after a daemon restart

Found by a tester (a model), area `documented` and `clients`: `python_map_mixes_fork_instants`,
`python_map_forgets_scratch_marks_after_daemon_restart`.

**Symptom.** One returned list had values from before and after another thread's write. A buffer that was marked as scratch was zero for
some items and not for the others.

**Cause.** The repeated fork captured the live parent again, and the first fork had consumed the scratch marks.

**Fix.** The child that the daemon captures first forks a retained process, which makes every later fork and repeats the marks. It blocks
all signals, stops the collector, reopens the input files for private offsets, and drops pipes and sockets so that their peers still see the
parent close them. `fork(2)` freezes neither file contents nor shared memory, so their timestamps and digests are recorded before the first
capture and compared after each later one, before any task is submitted. A difference raises `ESTALE`.

| Option | Verdict |
|---|---|
| Run all items again from the new snapshot | Not built: one instant, but not that of the call |
| The retained process also makes the first fork | Not built: every job would have a new parent, and lose the page reuse of repeat forks |
| The parent forks twice | Not built: another thread can write between the two |
| A socket pair to the retained process | Written first. A lasting socket makes another thread's `flockfork.fork` fail, so the parent now connects for each call |

Cost: a second `fork(2)` for each `map`, a SHA-256 of up to 256 MiB of shared memory, and the old contents of pages that the parent
overwrites during the job. A parent with more shared memory no longer survives a daemon restart. A change that is undone before the
comparison goes unseen.

An auditor (a model) noted that the limit also hit a read-only index in `/dev/shm`, with which 0.4.0 survived the restart. Such a file is
now not hashed: a lease shows that it has no writer, and inotify that none has come and gone. Hashing without a limit was not built, since
SHA-256 of 3 GB would take about half of the 5 s in which clones must start, in every call. Writable shared memory keeps the limit.
`test_job_with_a_large_index_on_tmpfs_forks_again` failed before this change.

**Test.** `test_remaining_items_see_the_state_of_the_call` and `test_changed_shared_state_fails_the_job` in
`tests/pool/test_python_map_recovery.py`, and `test_call_without_clones_consumes_scratch_marks` in `tests/pool/test_python_package.py`. All
failed on 0.4.0.
