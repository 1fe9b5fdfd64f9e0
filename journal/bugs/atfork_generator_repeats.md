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

**Cause.** Not located.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/atfork_generator_repeats.sh`, an expected failure.
