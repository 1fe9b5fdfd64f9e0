# Two jobs that the fixes of the commit also ended

Found by testers (models), areas `jobs` and `storage`. Neither got a fix or a test of its own; each script exited 0 on `98d42ad4`.

| Script | Symptom | Now |
|---|---|---|
| `failed_cleanup_of_lost_submitter_never_ends` | A cleanup that could not delete the staging directory was repeated without limit, and `wait` hung | A failed fence is counted, and the job ends as `unknown` with that cause |
| `daemon_outage_aborts_s3_upload` | Workers aborted the upload during an outage of the submitter's daemon, and the job failed with `NoSuchUpload` | The workers still abort it, but the job starts a new upload and succeeds |
