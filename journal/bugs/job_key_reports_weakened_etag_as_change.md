# A job key reports an unchanged URL as changed

Found by a tester (a model), area `jobs`.

**Symptom.** A repeated `--job-key` is refused if a cache has weakened the input's `ETag`, or if a mirror has the same strong `ETag` and another `Last-Modified`.

**Cause.** The hashes of the two headers were compared one by one, while a job's reads use `CompareVersions`.

**Fix.** The recorded hashes are resolved against the current headers, and `CompareVersions` decides first.

**Test.** `test_job_key_accepts_a_weakened_etag_and_a_mirror_with_another_time`.
