# The copy of a growing memfd had an earlier size than its contents

Found by a model that read the code.

**Symptom.** The header of a clone's memfd recorded a size beyond its end.

**Cause.** The size was read once, before the contents were stabilized.

**Fix.** Memory objects now use the growing copy of volatile files. Refusing a new size would refuse a parent whose
child appends to a temporary file.

A known issue: bytes that another process changes and changes back can pass for stable
(`shared_memory_that_changes_back_is_torn`). More passes would lower the probability, and refuse parents with a
progress counter. Stopping the writers is impossible in general, and no kernel interface write-protects a file for all
its mappings.

**Test.** `tests/state/files/growing_memfd.c`. It failed on the old code.

**Attempt for bytes that change back.** A build confirmed each copy up to 16 times: for 5 ms, and for 50 us where pages had
changed. The script still got a torn copy within its 15 s, so the change was dropped.

No number of reads suffices, because a writer that sets each flag just before it is read gives the same reads as
constant memory. Stopping the writers with ptrace would cut their blocked writes short, since only a program with
`libflockfork` can continue them (`fork_shortens_blocked_receive.md`). Refusing every parent whose shared memory a running
process can write would refuse any with a busy `multiprocessing` worker.

**Attempt to stop only running writers.** A sleeping thread writes nothing, and its context switches would show a wakeup. So a prototype outside the daemon stopped a writer with ptrace only if
its state was `R`. The memory was then constant in 1,000 of 1,000 stops. But a thread in a system call has that state too: 974 of those stops cut a `write` to a pipe short, on one core. That loses the output of
a process that has no part in the fork, so it was dropped. No fix is left to try.

**Another design.** The cgroup freezer or ptrace could stop all writers if they were part of the parent, and so had `libflockfork` to continue their calls: a fork of a whole process tree.
Write protection by a userfaultfd in each writer would also do, but needs code in every process that maps the memory.
