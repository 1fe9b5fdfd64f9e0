# File offsets and pipes were later than memory

Found by a model that read the code.

**Symptom.** With `FF_FORK_CALLING_THREAD`, a clone's file offset or pipe had advanced beyond what its memory recorded.

**Cause.** The parent's other threads were stopped only if it had shared memory.

**Attempt.** The threads were also stopped if the parent had a file open for reading or a pipe. That fixed it, but a
tester (a model) of area `review_state` showed that the stop cut another thread's blocked write short, in almost any
call of Python's `map`. That silent loss in the parent is worse, so the change was undone. Refusing a changed offset
would refuse every parent with a reader thread.

**Fix.** Stopped writes and sends now continue (`fork_shortens_blocked_receive.md`), so
`python_map_shortens_write_of_other_thread.sh` passes with the wider stop. The daemon always traces the calling thread of
a threaded parent, and decides when that enters `fork(2)`, after the prepare handlers
(`calling_thread_fork_misses_newly_opened_file.sh`). Python's `map` detaches pipes, so there only a readable file or shared
memory stops the threads. A file that is opened in the microseconds after that decision belongs to a thread that the
clone lacks.

The first version made the fork time out beside a thread in a long uninterruptible sleep. Such a thread cannot return to
user mode without stopping, so the daemon waits only 0.5 s for it (`tests/state/uninterruptible_thread.c`).

**Cost.** More parents are paused for the capture, with [its effects](../../docs/process-state.md#effects-on-the-parent).
Under a tracer, a parent whose file offset changes during the capture is refused, as in
`traced_parent_with_reading_thread_is_refused.sh`. Its clone would have had the wrong offset.

**Test.** `tests/state/calling_thread_offset.c`. It failed on the old code.

Fixed; no fix is left to try.
