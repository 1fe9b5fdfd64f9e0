# The testers' scripts on 0.6.0

The scripts that showed the bugs of `3e673cad`, and those of 0.4.0 and 0.5.0, are not part of the project. On one build of eedc6302, 440 of them ran,
12 at a time on 10 cores, and 428 exited 0.

| Script | Status | Reason |
|---|---|---|
| `old_disk_serves_old_file_to_tasks`, `python_map_aborts_after_polars` | 1 | Known issues |
| CRAM input, a third input, Go, `minimap2 --split-prefix`, `cutadapt -j`, STAR with BAM input or chimeric BAM, and a wrapper that sets `LD_PRELOAD` | 1 | Refused; support would be a feature |
| `stopping_sandboxed_serve_fails_running_job` | 2, and 0 alone | Its sandbox had inherited a mount of another script, which then went stale |
| `removed_attached_job_returns` | 2 in 10 of 11 runs, else 0 | `remove` reports that it cannot rule out a publication, which the script takes for a set-up error. `test_removed_job_that_was_loading_stays_removed` covers its bug |

Five of the 428 were adapted, since their set-up no longer reached its state:

| Script | Change |
|---|---|
| `kill_before_index_replaces_s3_output`, `late_index_write_mismatches_s3_bam`, `replaced_controller_deletes_s3_index` | They hold the first completion of an index's upload, instead of its `PUT` or `DELETE` |
| `paused_controller_overwrites_s3_report` | It holds the write of the report's part |
| `equal_directory_inodes_skip_output_check` | `job_retry_timeout_seconds=20`, after which the job fails and names the mount |

Four were not run: one needs the emulator, one 0.3.0, one 16 idle cores, and one searches for 25 minutes.

## Earlier runs

On f35f2297, 166 of the 185 for `3e673cad` exited 0. On 6cc13409, the 310 of the earlier releases and those about files, clients and limits ran on a busy machine, and 308 exited 0.

| Script | Status | Reason |
|---|---|---|
| `audit_deletes_replica_that_drain_just_moved` | 1 | A real [second window](bugs/audit_deletes_replica_that_drain_just_moved.md#a-second-window) |
| `member_removed_with_etcdctl_adds_itself` | 2 | The machine's disk was full for a moment, by an unknown process |
| `first_sqlite_connect_aborts_clone`, `slow_file_server_clock_gives_later_bytes` | 1, then 0 | Fixed in between; the second only in part |
| `detached_submission_fails_without_quorum` | 1 | [Fixed since](bugs/submission_fails_after_quorum_returns.md) |
