# `wait` reported a complete job as failed

Found by a tester (a model), area `cluster`: `wait_reports_completed_job_as_failed`.

**Symptom.** After the last output and `ff_kill_clones`, `flockfork wait` exited 1, and 0 when it was repeated.

**Cause.** The queue's thread recorded the outcome up to 100 ms after the kill.

**Fix.** The parent's daemon records the outcome of its complete queues before the kill. A kill from another host within those 100 ms can
still show the same sequence.

**Test.** `test_kill_after_the_last_output_never_shows_a_failure` in `tests/pool/test_tasks.py`. It failed on 0.4.0.
