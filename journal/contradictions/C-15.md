# C-15: limits on recoveries and starts

The system now keeps the stronger statement; see `../bugs/repeated_faults_fail_job.md`. A program that aligns at random
is the subject of `../bugs/sort_fails_after_host_loss_with_threaded_star.md`.
