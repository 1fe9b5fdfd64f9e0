# Detached job misses mount added after serve

Found by a tester (a model), area `jobs`.

**Symptom.** The workers of a detached job have the mounts of the parent's capture, and must open the input themselves. If all hosts have mounted the input's file system since `serve --detach`, as for a new project or an automount, `map --detach` prints a job ID and the job fails. It succeeds without --detach.

**Cause.** As for [the groups](detached_job_lacks_submitter_groups.md).

**Fix.** The same.

**Test.** `test_job_reads_an_input_of_a_group_that_its_parent_lacks` covers the path through the controller. The script passed, and no regular test has a later mount.
