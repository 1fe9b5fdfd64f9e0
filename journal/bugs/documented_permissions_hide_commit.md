# A successor did not see a commit in S3

Found by reading the code and Ceph's, and reproduced by testers (models) of storage and of commits, as `documented_permissions_hide_commit` and
`no_such_key_fails_published_job`.

**Symptom.** With the documented permissions, `kill` after the completion gave `killed`, with the object replaced. On a server that calls an ended upload
`NoSuchKey`, a published job `failed`.

**Cause.** A successor asked ListParts whether the upload had ended. A denial meant "open", and only `NoSuchUpload` meant "ended". A controller also took a failed
search for its object for "not published", and dropped a failed abort.

**Fix.** `FenceDestination` aborts the upload, and then compares the object's ID. Any error leaves the outcome open. The controller does the same after its own failed
completion, and a detached one leaves a failed abort to a successor.

Without the permission to list the bucket, status 403 also means "absent". So a HEAD that is denied for another reason still reads as "not published".

**Test.** `test_s3_publication.py`, whose keys have exactly the documented permissions, and `test_ended_upload_can_be_a_missing_key`. Ceph itself was not tried.

**Cost.** None.
