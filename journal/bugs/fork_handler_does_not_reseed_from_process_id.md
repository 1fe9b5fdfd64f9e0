# A handler that seeds from the process ID was skipped

Found by a model that reviewed the fix of `atfork_generator_repeats`: `fork_handler_does_not_reseed_from_process_id.sh`.

**Symptom.** Clones of a threaded parent kept the parent's seed.

**Cause.** The refusal tested the module's imports, and nearly every module imports `getpid` or a clock.

**Fix.** The library searches the machine code of the skipped handler, and of the functions that it calls directly, for
a call of such a function, and refuses the fork if it finds one. That also covers a program that contains an allocator. Libraries
and `clock_gettime` are exempt: a tester (a model) of area `review_state` showed that libgc was refused.
 A
trial run in two child processes was rejected, because it costs two copies of the page tables.

Open: a handler that only sets a flag, for a generator that later seeds itself from the process ID or the time, has the
same code as that of a thread pool (`fork_handler_that_defers_its_seed_is_skipped.sh`).

**Test.** `tests/state/process_id_seed.c`. It failed on the old code.
