# A skipped fork handler left all clones with one seed

Found by a tester (a model), area `documented`: `atfork_generator_repeats.sh`.

**Symptom.** Three clones drew the same value.

**Cause.** Beside other threads, a registration with a prepare and a separate child handler is skipped if its module can
start threads. Running it would corrupt an allocator.

**Fix.** The fork is refused by name if that module can obtain a seed, as its symbol names and constants show, and
contains no jemalloc, tcmalloc or OpenMP runtime. A program with a clone hook is exempt, since that is the documented
remedy. Refusing every skipped handler would refuse each threaded parent with jemalloc. A trial run in a child would
repeat the handler's side effects, and miss a generator that only sets a flag.

Not covered: a generator in the same module as one of those runtimes, or one that is seeded only from the time or the
process ID. The clone's log still names such a module.

**Test.** `test_unsupported_state_is_refused_by_name[reseeding_handler]`. It failed on the old code.

**Review.** `tcl_library_refuses_threaded_fork.sh` (area `review_memory`): the constant "srand" in libtcl caused a
refusal, which Python's hook did not lift. Function names are now sought among the dynamic symbols only, and a Python
hook counts. `tests/state/seed_function_name.c` checks the constant; only the script checks the Python hook.

## Found again

Found by a tester (a model), area `limits`.

**Symptom.** In a parent with a second thread, a generator that reseeds in a pthread_atfork child handler repeats.

**Cause.** The change to two clone models had deleted the refusal and its tests.

**Fix.** The search of the handler's machine code is back, now for every child handler, and so is the line in the clone's log. The refusal by a
module's imports is not: with no handler running, it would refuse each library that imports `getrandom` and registers one.

**Cost.** A threaded parent with such a handler is refused until it has a clone hook.

**Open.** A handler that only sets a flag [cannot be told from a thread pool's](fork_handler_does_not_reseed_from_process_id.md):
`fork_handler_that_defers_its_seed_is_skipped.sh` is an expected failure again.

**Test.** `tests/state/threads/seeding_handlers.c` and `test_fork_handlers_run_or_are_logged` replace the tests named above. Both failed on the old code.

**Review,** by a tester (a model). Under `map`, the first version took a handler that caches the process ID for a generator's. It refused such a program if that had
threads, and otherwise ran all handlers inside its `open`, where a prepare handler waited for a lock that the program held. Under `map`, only a call of a random function
counts now, and only such registrations run (`test_tasks_run_no_handler_that_takes_a_lock_of_the_program`, which failed on that version).
