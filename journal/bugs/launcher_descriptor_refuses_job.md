# A launcher's descriptor made `map` refuse the job

Found by a tester (a model), area `clients`.

**Symptom.** `map -- /usr/bin/time -o FILE minimap2 ...` failed since "the clones' output would be lost", and `map -- micromamba run minimap2 ...` since
descriptor 4 was "a pipe to another process". minimap2 uses neither descriptor.

**Cause.** Every file or pipe that was open for writing at the fork point counted as an output of the program.

**Fix.** The shim records the write-only descriptors that the process has at its start. In a task, each leads to an empty memfd, and the worker fails the job
with the same error if that has data afterwards. `/dev/null` would not do: a program can ignore `EBADF`, or open `/dev/fd/N`. With
`--collect-directory`, such a file is still collected.

**Cost.** A write to such a pipe is refused after a task, no longer at the fork point. The forked process closes these descriptors at the fork point, so a
lock that only it holds through one ends there.

**Tests.** `test_unused_descriptor_of_a_launcher_is_accepted`, seen to fail on the old code. `test_write_to_descriptor_of_a_launcher_fails_job` and
`test_file_of_a_launcher_is_collected` check what must not change.
