# With --assume-independent, read limits that 0.5.0 refused gave a wrong output

Found by a reviewer (a model), in the journal.

**Symptom.** `tail -20000` and `awk 'NR <= 20000'` ran once for each task, with status 0.

**Cause.** When the option was added, the [search for numbers](../map-split-check.md#the-default-no-longer-guesses) in arguments and scripts was deleted as a guess.
But users set the option once in their environment, so the guess was their only protection.

**Fix.** The search is back, beside the option. The sample grows beyond each number up to 400,000.

**Cost.** An unrelated number costs up to 32 times the check's time, as in 0.5.0.

**What cannot be fixed.** A program can behave independently on any sample and differ at a later read. Only a run of the whole input in one process shows that, which is the plain run.

**Test.** `test_sample_grows_beyond_a_limit_that_no_task_reaches`.
