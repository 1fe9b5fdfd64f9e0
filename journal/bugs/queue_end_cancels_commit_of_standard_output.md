# The end of a queue cancelled the commit of a clone that had exited

Found by a tester (a model), first by reading.

**Symptom.** With `FF_FORK_STDOUT_IS_RESULT` and a link of 3 Mbit/s, a clone wrote 3 MiB and exited 0. It was listed as killed, without a result.

**Cause.** Six seconds after its completion, a standalone queue kills its forks, to end clones that have never claimed. The kill failed every
clone whose record was not final, and the record cannot show that the process has exited.

**Fix.** For such a fork the kill only sets `is_killed`. Each host then ends its own attempt, unless the clone has exited and the pipe has no
writer left. A longer delay would only have moved the limit. Sparing every exited clone would let a background child keep the fork running for ever.

**Remaining.** A takeover of the coordinator during that commit still ends the clone as killed.

**Tests.** `test_end_of_a_queue_spares_the_commit_of_an_exited_clone` and `test_end_of_a_queue_kills_a_child_that_keeps_the_output_open`.
