# Claims reported completion while tasks remained

Found by a tester (a model), area `followup_core` and `history`: `claim_reports_completion_while_tasks_remain`,
`claims_end_before_parent_is_attached`.

**Symptom.** After a restart of the parent's daemon, or if a clone was released before the parent had learnt of the commit, `ff_claim_task`
returned 0. The clones committed partial results, and the fork succeeded.

**Cause.** A missing queue was taken for a parent that has ended.

**Fix.** The worker reads the parent's record. Claims return 0 only if the parent has ended by itself, fail with `-EHOSTDOWN` if its daemon
or host is lost, and otherwise keep waiting. The end of claims after a parent's early exit now needs etcd.

**Test.** `test_claims_fail_if_the_tasks_are_lost_while_the_parent_lives` in `tests/pool/test_tasks.py`. It failed on 0.4.0. The second
trigger has only its script.
