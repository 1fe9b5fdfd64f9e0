# File offsets and pipes were later than memory

Found by a model that read the code.

**Symptom.** With `FF_FORK_CALLING_THREAD`, a clone's file offset or pipe had advanced beyond what its memory recorded.

**Cause.** The parent's other threads were stopped only if it had shared memory.

**Attempt.** The threads were also stopped if the parent had a file open for reading or a pipe. That fixed it, but a
tester (a model) of area `review_state` showed that the stop cut another thread's blocked write short, in almost any
call of Python's `map`. That silent loss in the parent is worse, so the change was undone. Refusing a changed offset
would refuse every parent with a reader thread.

**Fix.** Stopped writes and sends now continue (`fork_shortens_blocked_receive.md`), so
`python_map_shortens_write_of_other_thread.sh` passes with the wider stop. Without `FF_FORK_DETACH_DESCRIPTORS`, the
threads are now always stopped.

The first version made the fork time out beside a thread in a long uninterruptible sleep. Such a thread cannot return to
user mode without stopping, so the daemon waits only 0.5 s for it (`tests/state/uninterruptible_thread.c`).

**Cost.** More parents are paused for the capture, with [its effects](../../docs/process-state.md#effects-on-the-parent).
Under a tracer, a parent whose file offset changes during the capture is refused.

**Test.** `tests/state/calling_thread_offset.c`. It failed on the old code.

**Attempt for Python's `map`**, which has that flag. One version traced every threaded parent, and stopped it at `fork(2)` if
it had a readable file. That fixed `calling_thread_fork_misses_newly_opened_file.sh`. It was undone, because tracing shortens
writes (`child_exit_during_python_map_shortens_write.md`), and because of `traced_parent_with_reading_thread_is_refused.sh`
and `python_map_shortens_transfers_with_flags.sh`.

**Fix for Python's `map`.** The daemon reads the parent's offsets before the `fork(2)` and after the capture, without a stop. A file
whose offset has moved is served, at an offset where each `read` fails with `EINVAL`. Detaching it would also have failed the items
that seek first or use `pread`, which were right. The cost is two reads of `fdinfo` for each descriptor of a threaded parent.
`tests/state/moved_offset.c` and `test_offset_that_the_parent_moves_during_the_capture_needs_a_seek` failed on the old code.

**Open.** Two samples miss an offset that moves back, and a file that is opened, read and closed between them
(`calling_thread_fork_misses_briefly_opened_file.sh`). The latter looks like a file that a child handler has opened and positioned, which must
work. A fork after a daemon's restart has the offsets that the retained process saw at its start, just after the `fork(2)`.

**Outcome.** A `fork(2)` child gives the same result for a file that is open only during the call, so it is a [limit](../../docs/guarantees.md#limits). `test_file_that_is_open_only_during_the_call_has_a_later_offset` shows both, and replaces the script.
