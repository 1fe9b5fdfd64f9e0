# A job missed a file that another job had stored in their image

Found by a tester (a model) of the operator's tools.

**Symptom.** Two jobs of a detached parent overlapped, with different launching hosts. One stored a served file, which was then deleted on the parent's host. The other
found it absent, and that answer replaced the stored one.

**Cause.** A launching host loaded the image's added files only at the launch and before it stored its own, and kept its own answer over the loaded one.

**Fix.** It reloads them before it asks the parent's host, and a stored answer replaces an unstored one.

**Test.** `test_running_job_gets_a_file_that_another_job_has_stored` and `StoredResultReplacesThatOfTheOrigin`.

**Cost.** One read from etcd for a query that the image cannot answer, at most every 50 ms. Without etcd, such a query goes to the parent's host after 0.5 s.
