# An upload stayed open after its job

Found by a tester (a model) of commits. The expired keys and the lost host were found by reading.

| Trigger | Cause | Fix |
|---|---|---|
| SIGTERM while the reply to CreateMultipartUpload is pending | The process died before it had the upload's ID | The signal is deferred until the cleanup process has the ID, by at most 3 s |
| SIGKILL after the first keys have expired | The cleanup process had only those | It runs `credential_process` itself |
| A controller's host is lost before it has recorded the ID | Nobody knew of the upload | A successor lists the uploads of the job's keys, and aborts the empty ones |

The last fix needs `s3:ListBucketMultipartUploads` and `s3:ListMultipartUploadParts`. Without them no request can find the upload. An empty upload also stays if the reply to its
creation is lost in a job without a successor. It holds no bytes.

**Test.** `test_signal_during_the_creation_leaves_no_upload`, `test_signal_ends_a_creation_without_a_reply`, `test_cleanup_after_sigkill_renews_its_keys` and
`test_successor_aborts_an_unrecorded_upload`.

**Cost.** A signal in that request takes effect up to 3 s later.
