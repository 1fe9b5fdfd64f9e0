# A late job replaces the flag counts of a later one

**Found** by a model, which extended the test of two jobs with one output file to a CRAM with `--flagstat` and `--duplicate-metrics`. No release had these options, but 0.6.0 treats `--report` and merged files alike.

**Symptom.** A job was paused after the rename of its output, and another job replaced the output, the index and the statistics. The first job then continued, and renamed its own statistics over those. Both succeeded.

**Cause.** `RenameStagedFile` spared a later job's file only if the output was an object in S3.

**Fix.** It also does so if the output is a file that has another identity by then, and the side file has changed since it was staged. On FUSE and 9p a rename can change the identity, so the check is off there.

**What remains.** The check and the rename are two calls, so a pause between them has the same result: `test_paused_job_spares_the_flag_counts_of_a_later_output`. Side files in S3 beside an output file have no check.

**Test.** `test_index_belongs_to_the_later_commit`, with `.cram`.
