# Files and sockets became standard streams

**Found by** testers (models) of the areas `map_data` and `followup_map`, with the scripts
`closed_stderr_corrupts_output` and `closed_descriptors_fail_every_task`.

**How it showed.** With `2>&-`, the summary was appended to the output. With descriptors 0 and 2 of the program closed,
every task failed.

**Cause.** The output file, or a task's channel to its worker, got the free descriptor 2.

**Fix.** `ReserveStandardDescriptors` occupies closed standard descriptors, at the start of every command and at the
fork point. They still give `EBADF`, and are closed at `execve`, so programs see what they would in a plain run. A task
no longer replaces a descriptor 2 that is open only for reading.

**Test.** `test_standard_descriptors_can_be_closed` in `tests/pool/test_map.py`. Seen to fail with 0.4.0.
