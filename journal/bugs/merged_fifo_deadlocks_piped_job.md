# A job that read another's merged file from a FIFO hung on a full pool

Found by a tester (a model) of clients.

**Symptom.** With bowtie2's `--un` as the FIFO of a second job and room for one clone, both wait forever.

**Cause.** [`PipelineGuard`](piped_jobs_deadlock_on_full_pool.md) recognized a writer only by its `--output`. A job's record does not name its merged files.

**Fix.** A queued reader also buffers a pipe that another `flockfork` process has open for writing. An idle reader [gives up its host](sequential_writers_deadlock_piped_job.md) for a queued job that has the FIFO open, or its path as an argument.

**Cost.** A scan of `/proc` every 5 s while such a job is queued.

A writer with a resident parent has neither, and a test showed the same hang. So a job now holds an `O_PATH` descriptor of each merged FIFO, which the search also accepts. Such a descriptor is no reader or writer of the FIFO.

**Test.** `test_merged_file_can_be_the_fifo_of_another_job`.

A reviewer (a model) found that the search split each argument at every `=`, and so missed a FIFO with one in its path. The FIFO of the test now has such a name; that case was seen to hang only in the reviewer's script.

Another reviewer showed that a comparison of the FIFO's last component alone released the host for any queued job with such an argument, and both jobs hung (`fifo_name_releases_fork_for_unrelated_job`). The whole path is now compared. Only that script checks it.
