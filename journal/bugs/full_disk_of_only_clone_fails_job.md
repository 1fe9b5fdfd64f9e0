# The full disk of a job's only clone failed the job

Found by a tester (a model) of clients.

**Symptom.** A detached job fails at once, although other hosts have room.

| Job | Cause | Fix |
|---|---|---|
| `--sort` | Once every clone so far had a full disk, the error was final | It is `Unavailable`, so a detached job forks again, and a host that is short of disk refuses the clone |
| With merged or collected files | A failed private write counted as a crash of the task, three times on the same host | The worker takes it for a fault of its host, and restarts elsewhere. The daemon also names the full disk if the program has exited with an error |

**Cost.** A task that fills each host's disk by itself uses up the clones' attempts instead of its own. A detached job then fails only after `job_retry_timeout_seconds`.

**Limit.** An attached `--sort` still fails if no clone with room remains, as documented.

**Test.** `test_full_disk_of_the_only_clone_only_delays_a_job`.
