# `umask 177` failed a job

Found by a tester (a model) of the clients.

**Symptom.** For a user other than root, `map` failed with "cannot write output: Permission denied". A plain run works.

**Cause.** The umask removed the search permission from the staging directory and from that of the control socket.

**Fix.** `map` adds the owner's permissions to its private directories. Files and the directories of `--collect-directory` keep the umask.

**Test.** `test_job_works_under_a_umask_without_the_search_bit`.

**Open.** A reviewer found that `umask 277` still fails the job: `umask_without_write_bit_fails_job`. An attempt gave the owner access to the control socket.
The job then failed with "cannot write output: Permission denied", so it was undone.

**A regression.** With `--collect-directory` and a relative path, `umask 177` then aborted `map`, since an unresolved path reached `FindMount`. No such path does now, and the collection's directories get the owner's access too:
`test_files_are_collected_under_a_umask_without_the_search_bit`.
