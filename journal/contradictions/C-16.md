# C-16: a restart of the daemon within 15 s

The system now keeps the stronger statement: a job waits for its daemon without a limit, unless it has a queue timeout.
Once the daemon has returned, the new fork must still succeed within 15 s, so a fault of etcd or of a resident parent's host
at that time fails the job. See `../bugs/repeated_faults_fail_job.md`.
