# C-16: a restart of the daemon within 15 s

The system now keeps the stronger statement: a job waits for its daemon without a limit, unless it has a queue timeout.
See `../bugs/repeated_faults_fail_job.md`.
