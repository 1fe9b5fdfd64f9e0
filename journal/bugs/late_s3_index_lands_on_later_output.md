# Late s3 index lands on later output

Found by a tester (a model), area `review_jobs`.

**Symptom.** S3 answers 503 to a job's index after its BAM is complete, and a second job replaces that BAM meanwhile. The first job then publishes its index and its report over those of the second.

**Cause.** By reading, in `src/storage/staged_files.cc`.

**Open.** No fix has been attempted.

**Test.** `tests/known_bugs/jobs/late_s3_index_lands_on_later_output.sh`, an expected failure.
