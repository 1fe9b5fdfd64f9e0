# Repeated or long faults failed a job instead of delaying it

**Found by** a model that read the documents, and a tester (a model), area `upgrades`, with
`failed_disks_fail_queued_jobs`.

**Symptom.** A job failed after five starts that timed out or met a failed disk, at the ninth recovery of `--sort` in a
row, or when its daemon stayed down for 15 s.

**Cause.** Each limit was meant for a failure that never ends, and also counted faults that do.

**Fix.** Only a host's rejection of the image or the user counts against the five starts. The timeout of a start doubles
after every two that time out, so a slow restore cannot repeat forever. `--sort` recovers any number of times, with a
message from the ninth on. A job waits for its own daemon until its queue timeout. Cost: without a queue timeout, a
fault that never ends keeps the job waiting.

**Test.** `tests/pool/test_job_delays.py`. Seen to fail on the old code. `FaultsOfHostsAreNoPersistentFailure` was not
run on it.

**Unchanged.** A job gives up on an unreachable resident parent after 8 s. The guarantee names a fault of the parent's
host as a cause of failure, and nothing tells a stopped daemon from a lost host, whose parent never returns.

`test_loss_of_submitting_host_fails_job` relied on the 15 s. A job cannot tell a daemon that never returns from a slow
restart, so that test now sets a queue timeout of 15 s.

A reviewer (a model) showed a regression with `queued_fork_with_changed_library_retries_forever`: starts also time out if
the snapshot cannot read a changed file. Such an error now ends the fork (`test_queued_fork_fails_once_its_image_cannot_be_read`).
