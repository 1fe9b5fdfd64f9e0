# A clone that was ended in a redundant run counted as succeeded

**Found by** a model that read the documents.

**Symptom.** `ff_join_clones` counted a clone that had neither exited nor committed, and whose result therefore did not
exist.

**Cause.** It was meant to keep a successful job from being listed as failed. The queue's outcome has since come to
decide that.

**Fix.** The clone fails with `its task queue has ended`, and the guarantee and `check_success_has_cause` have no
exception. A write of the outcome that failed is now repeated at once.

**Test.** `test_clone_that_ends_in_a_redundant_run_fails_and_its_fork_succeeds`. Seen to fail on the old code.
