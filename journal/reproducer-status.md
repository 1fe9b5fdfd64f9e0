# The testers' scripts on 0.6.0

The scripts that showed the bugs of `3e673cad`, and those of 0.4.0 and 0.5.0, are not part of the project. On f35f2297, 166 of the 185 for `3e673cad` exited 0.
On 6cc13409, the 310 of the earlier releases and those about files, clients and limits ran on a busy machine, and 308 exited 0.

| Script | Status | Reason |
|---|---|---|
| `audit_deletes_replica_that_drain_just_moved` | 1 | A real [second window](bugs/audit_deletes_replica_that_drain_just_moved.md#a-second-window), since narrowed |
| `member_removed_with_etcdctl_adds_itself` | 2 | The machine's disk was full for a moment, by an unknown process |
| `first_sqlite_connect_aborts_clone`, `slow_file_server_clock_gives_later_bytes` | 1, then 0 | Fixed in between; the second only in part |
| `detached_submission_fails_without_quorum` | 1 | [Fixed since](bugs/submission_fails_after_quorum_returns.md) |
| `old_disk_serves_old_file_to_tasks`, `python_map_aborts_after_polars` | 1 | Known issues |
| CRAM input, a third input, Go, `minimap2 --split-prefix`, `cutadapt -j`, STAR with BAM input or chimeric BAM, and a wrapper that sets `LD_PRELOAD` | 1 | Refused; support would be a feature |
| `paused_controller_overwrites_s3_report`, `kill_before_index_replaces_s3_output`, `late_index_write_mismatches_s3_bam`, `replaced_controller_deletes_s3_index`, `equal_directory_inodes_skip_output_check`, `removed_attached_job_returns` | 2 | No pass: the set-up of each no longer reaches its state. They were not adapted |

Four were not run: one needs the emulator, one 0.3.0, one 16 idle cores, and one searches for 25 minutes.
