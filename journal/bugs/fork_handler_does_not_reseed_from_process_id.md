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

**Libraries** (`fork_handler_with_exported_seed_function_is_skipped.sh`, area `review_state`). The search now covers them, and
follows calls of their own exported functions. It refuses a handler that reads random bytes, or both the process ID and a
clock. `garbage_collector_refuses_threaded_fork.sh` still passes. `tests/state/library_seed.c` checks it; the script, which
has the same library, failed on the old code.

**Attempts for the rest.** A program that starts its worker on demand has the same handler as the script's generator: it
clears a variable and unlocks a mutex. It works today. One build refused every skipped handler outside the known allocators, and
so refused that program. Another ran every handler, and the clone then started a second worker beside the first.

The two programs have identical handlers and need opposite treatment, so no rule on handlers is right for both. A library
that reads only the process ID or only a clock is as ambiguous. No fix is left to try.
