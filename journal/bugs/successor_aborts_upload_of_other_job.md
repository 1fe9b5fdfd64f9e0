# A successor's abort of an empty upload failed another job

Suspected by a tester (a model) of storage. The test has a proxy give the reply that follows such an abort.

**Symptom.** An attached job fails with `NoSuchUpload` just before its commit.

**Cause.** A successor aborts every empty upload to its job's keys, since a listing does not tell whose it is. The output's upload was begun again after that, but not that of an index, a report or a placeholder.

**Fix.** Those are begun again too, at most three times.

**Test.** `test_upload_that_another_job_has_aborted_is_repeated`.
