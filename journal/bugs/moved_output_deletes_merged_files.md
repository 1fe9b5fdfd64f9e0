# A moved output made the pool delete the merged files

Found by a tester (a model), area `history`.

**Symptom.** An attached `map` with a wrapper exited 0 while its daemon was down, and the pipeline's next step moved the output. The pool then deleted the job's merged files and recorded `failed`.

**Cause.** With the staging directory gone, the pool took "no output now, and none before the job" as proof that `map` had discarded it.

**Fix.** An absent output counts only with further evidence: `map` has announced its cleanup, its connection has ended without a result, or its report names this job as failed. Otherwise the job is `unknown`, and nothing is deleted.

**Cost.** A job without a `--report` and an earlier output, which fails while its daemon is down, is `unknown` instead of `failed`, and `kill` exits 1 for it.

**Test.** `test_moved_output_is_not_taken_for_a_discarded_one`.
