# A failed fork became a succeeded one

**Found by** a tester (a model), area `core`.

**Symptom.** A second fork completed the same standalone queue, and `flockfork wait` changed its answer for the first.

**Cause.** The queue wrote its outcome to all its forks.

**Fix.** It skips those that are final.

**Test.** `test_failed_fork_stays_failed_when_another_completes_its_queue`. Seen to fail on the old code.
