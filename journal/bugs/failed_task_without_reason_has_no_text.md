# A task that failed without a reason gave an error without a text

**Found by** a tester (a model), area `core`, as a lead.

**Symptom.** `-ECANCELED` came with an empty `ff_get_last_error`.

**Cause.** The reason is the text.

**Fix.** An empty reason gets a default.

**Test.** `test_task_that_fails_without_a_reason_has_an_error_text`. Seen to fail on the old code.
