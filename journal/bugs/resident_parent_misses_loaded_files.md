# A resident parent missed changes of files that it had loaded

Found by testers (models) of the stated limits and of the operator's tools: `resident_parent_misses_changed_subprocess_file`,
`resident_parent_misses_relinked_program`, `resident_parent_misses_file_opened_for_update` and, for the executable,
`resident_parent_misses_change_during_load`.

**Symptom.** A job succeeded with the old reference, program or table after a change.

**Cause.** The file view had replaced the tracer for helpers without the shim by a look at their arguments. The program and its libraries
were known only by their resolved paths at the fork point, and an open with `O_APPEND` counted as no read.

**Fix.** `flockfork-trace` is back, for parents and tasks, now linked like the shim. The shim logs its process's program and libraries by
their given names, at the start and at the fork point, and each open that can read.

**Test.** The two restored cases of `test_file_that_is_read_without_the_shim_counts`,
`test_job_is_refused_after_a_link_to_its_release_has_changed`, `test_job_is_refused_after_its_program_was_replaced_during_the_load` and
`test_file_that_is_opened_for_reading_and_appending_counts`.

**Cost.** A static or Go helper runs under `ptrace`, with two stops for each system call, as in 0.5.0.
