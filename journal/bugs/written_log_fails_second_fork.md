# An unreadable log failed a job's second fork

Found by reading the [fix for replaced files](changed_mode_gives_eacces.md#the-permissions-to-execute-and-write) (a model), of which it was a regression.

**Symptom.** Another user appended to a private log. After a restart of the daemon, the job forked again, and the `stat` of that log failed each attempt.

**Cause.** A later fork takes every changed file that an earlier one has served for replaced, and an unreadable successor or a FIFO fails the lookup.

**Fix.** An old FIFO, or an old file that the earlier fork could not read either, is not replaced if its timestamps are those of a write.

**Test.** `test_written_fifo_and_unreadable_log_fail_no_second_fork`, seen to fail without the fix.

**A reviewer's lead.** A listing of over 512 names has no attributes, so its files counted as unreadable, and a later `chmod 0` with a write could give `EACCES`. They now count as readable, so that the attempt fails.
That was neither reproduced nor given a test.
