# Tasks used the files of their own host

Found by testers (models): `task_misses_directory_outside_working_directory`, `path_through_nonexistent_directory_is_found` and
`job_of_ended_parent_accepts_outdated_file`.

**Symptom.** `map` exited with status 0 and other output than a plain run. A task skipped a directory that its host lacked, found
`nonexistent/..`, or read its host's outdated copy after the resident parent had ended.

**Cause.** A task had its host's files. The shim logged its calls, and the command guessed which differences mattered.

**Fix.** Tasks have their parent's files, and [the comparison is gone](../map-on-file-view.md).

**Test.** `test_task_gives_the_output_of_a_plain_run` and `test_job_of_an_ended_parent_gets_no_file_of_its_own_host`. They need
`local up --host-directory`, so they were not run on the old code.
