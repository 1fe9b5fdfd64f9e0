# Tasks that write a log stalled without etcd

**Found by** a tester (a model), area `map_programs`, with the script `star_job_stalls_without_etcd_quorum`.

**How it showed.** A STAR job made no progress until the quorum was back.

**Cause.** A task could not finish before the paths of its log files were in its clone's record.

**Fix.** The guard reports them to the worker, and they travel with the task's output. An asynchronous write was
rejected: the job would still need etcd at its end, where it used to give up silently after 10 s.
`MemberRecord.log_file_paths` is no longer written, and the delegation and task output formats change.

**Test.** `test_tasks_that_write_log_files_need_no_etcd_quorum` in `tests/pool/test_map_side_effects.py`. Seen to fail
with 0.4.0.
