# A repeated job key ignored a changed request

Found by a tester (a model).

## Symptom

A repeated `--job-key` with a corrected read group, another parent or a longer FASTQ exited 0, and the earlier BAM stayed.

## Cause

The record had only a digest of the names of the inputs and the output.

## Fix

The record has a `JobRequest`. The daemon returns it, and `map` compares it, since only `map` reaches the submitter's files and has the credentials.
The options come from the parser, and a list names those that do *not* count. So a forgotten option gives a needless error, and never a stale output.
Values are stored as redacted text for the message, and as a digest without URL signatures for the comparison.

The log of loaded files, which attached parents had, now also runs for `serve --detach` and for a program with a key. A parent's description
holds the result. For a program of the job's own, a repetition reads the status of the recorded paths. Those that a relative argument
leads to are relative, so that the same command in another directory is compared with that directory's files.

A parent that is stored again can load more files. That is a difference if an argument is a prefix of the file's path, as for bwa's `PREFIX.alt`,
unless the first run has written it, as it does a cache. So the record also has those written paths, without versions.

## Rejected

- One digest of the whole request cannot name the difference, or omit a deleted input.
- Running the program to its fork point again would see changes of the environment, but costs one load of the index for each finished sample.
- The image's `captured_files` include all files near the arguments, and so the outputs of other jobs. So do the siblings of a prefix, such as `sample.log` for the argument `sample`.
- The ID of the parent's image changes whenever a script repeats `serve --detach --replace`.
- Change times and inodes differ after `chmod`, a hard link or an exact copy.
- The system's libraries and settings differ between submitting hosts, and would fill the record for any Python wrapper.

## Limits

[Job keys](../../docs/jobs.md#job-keys) lists what is not compared.

## Test

`tests/jobs/test_job_keys.py`, `test_job_key_compares_the_etag_of_an_input_that_exists`.
