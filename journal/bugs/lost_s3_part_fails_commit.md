# A part or an upload that S3 had lost failed the job

Found on separate machines, where it ended three of five jobs on a distributed MinIO. A tester (a model) of storage reproduced it with a proxy. That MinIO
deletes an upload after a day was found by reading its source.

**Symptom.** The finished job failed with "part N is missing", or with `NoSuchUpload`.

**Cause.** The commit waited 10 s for the part to return, and nothing wrote it again. No code began a new upload.

**Fix.** The controller keeps each part's source: the request that names its job files, or for a part that it has written itself, a copy in a spool file.

| Loss | Repair |
|---|---|
| ListParts lacks a part | It is written again. The controller also looks before it closes the tasks, and starts the output over if the bytes are gone |
| The completion says `InvalidPart`, and ListParts is denied | All parts are written again, at most three times |
| A write says `NoSuchUpload` | A new upload begins, at most three times |
| None of these helps | A detached job gets a new controller. An attached job fails |

An earlier attempt kept only the requests and relied on ListParts. It repaired nothing with the documented permissions, or with `--data-path submitter`.

**Test.** `test_lost_part_is_written_again`, `test_lost_part_of_any_file_is_written_again` and `test_upload_that_the_server_has_ended_is_replaced`. None uses a distributed MinIO.

**Cost.** Up to 2 GiB in the spool directory, and 256 MiB of memory. An attached job that writes more than that itself still fails if a later part is lost, as
`test_attached_job_survives_a_lost_part_without_a_copy` shows. Its input can be a stream, so only a copy of the whole output could repair that.

Two further repairs were considered, and not built. A larger spool only moves the limit, and takes the space that the job's input streams need. Running the tasks again would serve an input that is a file,
but the controller drops a task once it has written that task's output itself, and a loss that shows at the commit follows the end of the fork and of the wrapper. That is a second job, which `--detach` provides.

**A later attempt.** A prototype called ListParts after each of the controller's writes, and wrote a missing part again while its bytes were in memory. The expected failure passed with it, but only because that
test's proxy never stores the part. With a proxy that hid the part from the first completion on, the job still failed with "part 2 is missing". The prototype also costs a listing for each part, and needs
`s3:ListMultipartUploadParts`. It was dropped. A fix must pass with both proxies.

**Also open.** That attempt showed that `NoSuchUpload` at the completion fails an attached job even if it has all bytes: `OutputSink::CommitOutput` renews an upload only after status 409.
`test_attached_job_survives_an_upload_that_ends_at_the_commit` shows it. The same renewal could serve, but by a reading of the code it needs two more changes:

- The reply can also mean that an earlier completion took effect and a later job has replaced the object. So the object must still have its earlier ETag.
- A server that ends all uploads also ends those of the index and the report, which are renewed only after status 409. The job would then publish an output without its index, where today it keeps the earlier one.
