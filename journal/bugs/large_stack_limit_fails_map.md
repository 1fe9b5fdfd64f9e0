# A large stack limit failed `map`

Found by a tester (a model) of ordinary programs.

**Symptom.** With `ulimit -s 1000000` and `ulimit -v 8000000`, under which minimap2 runs, `map` failed with "Resource temporarily unavailable".

**Cause.** glibc gives each thread a stack of the size of `RLIMIT_STACK`, so eight threads of the command exhausted its address space.

**Fix.** The command caps the default size of its threads' stacks at 8 MiB. The program keeps the caller's limits. It costs nothing.

**Test.** `test_stack_limit_does_not_exhaust_the_address_space`.
