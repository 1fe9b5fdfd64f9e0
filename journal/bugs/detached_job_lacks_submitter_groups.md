# Detached job lacks submitter groups

Found by a tester (a model), area `jobs`.

**Symptom.** The workers of a detached job have the groups that `serve --detach` had, and must open the input themselves. A user who has joined a project's group since then gets a job ID, and the job fails with "Permission denied". The same job succeeds without --detach.

**Cause.** The workers have the credentials of the image, and a detached job had no path through its controller, since a successor could not have replayed a task that names the controller's file.

**Fix.** The keys of the result log omit that file by now, so the controller, which has the submitter's groups and the host's mounts, offers each input. A worker uses it only if it lacks the mount, the directory
or the permission. So a replaced input still fails the job, as it would in a successor. A refusal at the submission was rejected, since the manual promises that the job runs.

**Cost.** Such a job's input passes the controller's host.

**Test.** `test_job_reads_an_input_of_a_group_that_its_parent_lacks`.
