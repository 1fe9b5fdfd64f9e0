# A resident parent's job skipped the comparison of its files

Found by a tester (a model), area `operator`.

**Symptom.** `map --parent` exited 0 with records from a clone host's outdated file, if etcd had no quorum at the first output or
`serve` had been stopped.

**Cause.** A failed call to the parent counted as a match, since a job outlives its parent, and was never repeated.

**Fix.** Such files stay unchecked until the last task. The job then repeats the call for as long as the parent is unreachable. If the parent
has ended, the files are compared with the submitting host's, where it has them.

Cost: a job with unchecked files completes only once etcd has a quorum again.

An ended parent's host can be lost, and its job must still finish, so its files cannot be known then. A file that the submitting host
lacks, or of a container, is in that case compared only between the tasks. `docs/resident-parents.md` says so.

**Test.** `test_files_are_compared_although_the_parent_does_not_answer`, seen to fail on the old code.
The remainder is `job_of_ended_parent_accepts_outdated_file`.

The first version waited 5 minutes after the loss of the parent's host, which a tester (a model) found with
`job_hangs_after_loss_of_resident_host`. An unreachable host without a lease now counts as an ended parent.
`test_job_grows_onto_a_returning_host_after_a_takeover` was seen to fail without that.

No fix is left to try.
