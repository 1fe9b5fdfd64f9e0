# `ff_fork` waited for another thread's `dlopen`

Found by a tester (a model), area `memory`.

**Symptom.** Beside a slow constructor, a call with a timeout of 2 s returned after 10 s.

**Cause.** The search for generators used `dlopen` and `dlsym`, which wait for the dynamic linker's lock.

**Fix.** It reads the modules' symbol tables itself. The test then showed a second wait, which never ended: the huge page library looked up
`mmap` at its first call, which the agent made while the loading thread was paused. That library now looks up all its functions when it is loaded.

**Test.** `tests/state/threads/fork_beside_constructor.c`, which hung on the old code.
