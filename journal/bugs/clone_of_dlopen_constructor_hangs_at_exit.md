# Clone of dlopen constructor hangs at exit

Found by a tester (a model), area `memory`.

**Symptom.** A library's constructor calls ff_fork during dlopen, in a process with one thread. The clone gets a new thread ID, and the dynamic linker's lock keeps the old owner. The clone hangs in exit, or its next dlopen.

**Cause.** By reading, in `checkpoint/agent/guest_agent.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/processes/clone_of_dlopen_constructor_hangs_at_exit.sh`, an expected failure.
