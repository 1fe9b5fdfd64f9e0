# An outage of over two minutes failed a detached job

Found by a tester (a model) of clients.

**Symptom.** The job is `failed` after 121 s, although its retries should last 10 minutes.

| Trigger | Cause | Fix |
|---|---|---|
| The server answers 503 | The last reply became `FailedPrecondition`, like a denial | A status or an S3 code that was repeated gives `Unavailable`, like a broken connection |
| The server is down while the controller writes a part | The write's summary has only a message, and `PartScheduler` gave it `FailedPrecondition` | The driver fails the job with the write's own `Unavailable` |

**Cost.** An attached job whose server always answers 503 fails after `--max-attempts` times two minutes, as it does for one that never answers.

**Test.** `S3RequestTest.OnlyATemporaryErrorGivesUnavailable`, `test_detached_job_starts_again_if_its_controller_cannot_write_a_part`.
