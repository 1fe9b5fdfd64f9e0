# The worker could suspend a thread inside the allocator

Found by reading the code.

**Symptom.** The worker would wait forever in `malloc`.

**Cause.** A busy thread never leaves an allocator that is part of the program's own code, so it is suspended anywhere
after 0.5 s.

**Fix.** The suspension is tentative until the worker has allocated every size class, on enough threads to reach each
arena. Threads resume by themselves after 200 ms without its progress, and are suspended again.

**Test.** `ProgramThreadsTest.SuspendsNoThreadThatHoldsALockOfTheAllocator`. It needs the new parameter, so it was not
run on the old code.

**Later check.** In a build of 79365b7 with the fix disabled, a run of the tests that had not run on
the old code failed.

**Later.** The suspension and its test went when the worker became [a program of its own](../worker-executable.md).
