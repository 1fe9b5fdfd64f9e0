# A power cut brought back a staging directory

Found by a tester (a model) of the operator's procedures, with a copy of a mounted disk image.

**Symptom.** After a power cut, the directory of a succeeded job was back, and nothing deleted it.

**Cause.** No `fsync` followed its removal.

**Fix.** The parent directory is synchronized before the job becomes final.

**Cost.** One more `fsync` for each job.

**Test.** `test_removal_of_the_staging_directory_is_durable`.
