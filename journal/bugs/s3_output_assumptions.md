# Two assumptions about S3 servers failed jobs

Found by reading the documentation of AWS and of Google Cloud Storage. Neither service was tried.

| Symptom | Cause | Fix |
|---|---|---|
| A bucket with Object Lock took no output | It demands `Content-MD5` with each part | A process sends that header once a server has asked for it. Sending it always would cost every job an MD5 of its output |
| A completion that took minutes failed the job, and the object could still appear | A stall was repeated for 2 minutes, and one attempt had at most 80 s | For a completion these are 10 minutes and 320 s. After that, the job aborts the upload and looks for the object |

**Test.** `test_parts_get_the_checksum_that_object_lock_demands`. The slow completion has no test in the suite, because it takes minutes.

**Cost.** A server that stops answering during the completion holds the job for 10 minutes instead of 2.
