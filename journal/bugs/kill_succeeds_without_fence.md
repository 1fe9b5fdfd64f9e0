# `kill` exited 0 without having fenced the output

Found by testers (models) of jobs, storage and commits.

**Symptom.** `kill` exited 0 and the job was `killed`. Then `map` replaced the output and exited 0. That needed an output on the submitter's own disk,
an S3 output, or a dead mount on the host that cleaned up.

**Cause.** The cleanup finalized an attached job whether or not it had reached the output. Errors of a listing counted as an empty directory, and after four
failed cleanups the job got its ending state all the same. Every failed cleanup of a lost submitter passed for "`map` is alive", and was repeated for ever.

**Fix.** `killed` needs one of three proofs:

| Proof | When |
|---|---|
| `map` reports its own end | It gets 2 s, or 20 s if the pool could not fence or `map` has begun its cleanup |
| The pool has found the staging directory and unlinked the data file | A shared file. So does a missing directory beside the unchanged earlier output; the first version lacked this, and failed after `map` had cleaned up without its daemon |
| The record lacks `may_commit` | An attached job commits only once that flag is stored. It asks at its fork point, since the fork needs a quorum anyway |

Otherwise the job is `unknown`, its record has a `fence_error`, and `kill` and `remove` exit 1. Making every attached commit wait for etcd would be
simpler, but such a job must finish without a quorum. Storing its S3 credentials in the pool was rejected, since they would then reach disks.

A `map` that crashes during its commit now gets a cleanup too, which finds the outcome in the storage. On a file system without locks, the pool cannot tell
a lost `map` from a lost daemon. It no longer assumes the former, and the job is `unknown`.

**Cost.** `kill` of a stopped `map` takes 2 s more. It fails for an attached job with a stream or S3 output whose host is lost. A job that starts its output over
waits for a quorum before its commit.

**Tests.** `test_kill_fails_if_only_the_lost_host_has_the_output`, `test_kill_fails_if_no_mount_works`, `job_rules_test.cc`.
