# A controller that ended while it created an upload left it behind

Found by the suite on busy cores: three cases of `tests/storage/test_s3_publication.py` counted one upload.

| Cause, by reading | Fix |
|---|---|
| At the end of its epoch, a controller exited or was killed at once. If a creation was in flight, nobody learned the ID, and the documented permissions allow no listing | It waits up to 10 s for the reply, and its cleanup process aborts the upload. The daemon of a job with a URL waits that long before SIGKILL |
| A replaced controller took its successor's abort for [another job's](successor_aborts_upload_of_other_job.md), and began a new upload while it was exiting | It changes its record first, which ends it |

**Cost.** A stopped controller of such a job stays for 10 s. Its successor does not wait for it.

**Test.** `test_kill_during_the_creation_of_an_upload_leaves_none`, and for the second cause `test_detached_job_loses_its_controller_at_each_step`.
