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
that reads only the process ID or only a clock is as ambiguous.

## Handlers that only set a flag

The code that *reads* the flag does distinguish some generators from pools.

**Fix.** A clone that keeps its ID now runs a child handler that is a single store or increment, and has no separate prepare handler, in two cases:

- It is the parent handler too, so `fork(2)` runs it beside live threads as well.
- A function that refers to the variable calls `getrandom`, `getentropy` or the like, and none starts a thread.

**Cost.** For a handler of the second kind, each fork of a threaded parent searches the code of its module, if that imports such a function. With the test machine's 17 libraries that import
`__register_atfork`, the median of nine forks was 91 ms before the change and 105 ms after it, in one run each on a loaded machine. None of their five child handlers was selected.

**Test.** `tests/state/threads/flag_handlers.c`, which failed on the old code. Its pool also draws random bytes, and must not start again.

**Open.** The script's generator seeds itself from the process ID. Running its handler would give the same seed again, so only a refusal or another ID could help. libsystemd caches the ID with the same code:
its child handler in Debian 12 is one store of 0. It needs the real ID, and a refusal would hit every threaded program that uses it. A handler that also releases a lock stays skipped too, because it may reinitialize that lock.
So does one whose generator reads its bytes through `syscall` or from a device, as that of libbsd does, which is reseeded by name.

**No fix is left** but a further search of machine code, which would be a guess. The other design is a `fork(2)` child, which runs every handler and has a new ID, as with `FF_FORK_CALLING_THREAD`. It lacks the parent's other threads,
which a program under `map` can need, so only the caller can choose it.
