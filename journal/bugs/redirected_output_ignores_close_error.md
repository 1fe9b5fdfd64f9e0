# `map --output - >FILE` succeeded after the file system had lost the output

Found by a tester (a model) of clients.

**Symptom.** On a full GlusterFS mount, `map` exited with status 0 and `FILE` was empty, whereas `cat` failed.

**Cause.** A network file system reports a failed write only at a later `fsync` or `close`. `map` did neither for a stream.

**Fix.** `OutputFile::PrepareCommit` synchronizes every regular file, also one that is a stream. The output, merged files, the report and `logs --files` call it.
A checked `close` would be cheaper, but each child process closes its copy of the descriptor too, and can consume the error.

**Cost.** A job with `>FILE` waits for the disk, like one with `--output FILE`.

**Test.** `test_delayed_write_error_of_a_redirected_output_fails_the_job`.
