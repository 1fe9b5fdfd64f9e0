# A job deleted its input, and then failed

Found by a tester (a model) of the clients.

**Symptom.** The output's disk was too small. The program, or its wrapper script with `set -e`, deletes its input at the end. A plain run fails first. `map` deleted the reads, and then failed with `ENOSPC`.

**Cause.** The parent applied its tasks' deletions, and the wrapper continued, while the output's last part was only in memory.

**Fix.** A program without a wrapper exits, and thereby deletes, only after the commit. Before a wrapper continues, all bytes so far of an output file are durable.

The first version also deferred the exit beside a child that had the standard output. A reviewer (a model) showed that the wait for that child then ignored signals, and its late output was missed.
A search among its children then missed orphans. Such a program now counts as having a wrapper (`test_program_that_deletes_a_file_keeps_the_late_output_of_its_child`).

**Still open.** The commit must follow the wrapper, which can add output or fail the job. So a wrapper that deletes the input loses it if a later step of that script fails, if the job is killed,
or if the last part in S3, the index or the commit fails. Holding the input open does not help, because Linux links no file without a name. Publishing first would give a failed job an output.

**Cost.** With a wrapper, the last part is written twice.

**Test.** `test_input_is_deleted_only_if_the_output_fits`, and the known issue `failed_wrapper_loses_input_and_output`.
