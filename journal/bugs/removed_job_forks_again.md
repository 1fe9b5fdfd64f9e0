# A removed job forks again

Found by a tester (a model), area `review_final`: `removed_job_forks_again`.

**Symptom.** Python's `map` resumes after a `flockfork remove` while its daemon was down.

**Cause.** By reading, the check for a kill needs the fork's record, which the removal has deleted.

**Fix.** None yet.

**Test.** `tests/known_bugs/scripts/removed_job_forks_again.sh`, an expected failure.
