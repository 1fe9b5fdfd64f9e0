# The outcome of each lead, and of each reported bug without a script

Testers (models) reported these for 0.4.0. A linked file has the attempts, and says what remains.

## Leads and single observations

| Area | Lead | Outcome |
|---|---|---|
| `access` | Failed forks with long host lists fill etcd | Fixed: [failed_forks_with_long_host_list_fill_etcd](bugs/failed_forks_with_long_host_list_fill_etcd.md) |
| | Many open files exhaust the daemon's descriptors, with `EBADF` | Not reproduced with 18 limits: `EAGAIN` names the cause, and the daemon survives |
| | A covered working directory | Fixed: [covered_working_directory](bugs/covered_working_directory.md) |
| `clients` | Under Jupyter, `input()` hangs and `sys.stdout.name` raises | Fixed: [python_map_input_hangs_in_notebook](bugs/python_map_input_hangs_in_notebook.md), [python_map_stdout_has_no_name](bugs/python_map_stdout_has_no_name.md) |
| | A subprocess's output is not in the notebook | By reading, it is in the logs, as documented |
| | `min_clone_count=0` fails while a host is down | Documented: 0 means all |
| | Unknown flags of a queue; `-ENOENT` for a non-member | The flags are refused. The header had the right error, and api.md is corrected |
| | `map` hangs beside a thread in OpenBLAS | So does `os.fork` |
| `cluster` | An evaluator's claim with an unknown outcome | By reading, it claims again |
| | An elastic join returns early | Fixed: [elastic_join_returns_while_added_clone_runs](bugs/elastic_join_returns_while_added_clone_runs.md) |
| | The audit deletes a replica that has moved back | Fixed: [audit_deletes_replica_that_drain_just_moved](bugs/audit_deletes_replica_that_drain_just_moved.md) |
| | A replica is wiped during a commit | Fixed: [commit_names_replica_wiped_during_quorum_loss](bugs/commit_names_replica_wiped_during_quorum_loss.md) |
| | A late write recreates a fork | Fixed: [late_write_recreates_removed_fork](bugs/late_write_recreates_removed_fork.md) |
| | Cancelled claims and barriers | Fixed: [cancelled_receive_consumes_next_message](bugs/cancelled_receive_consumes_next_message.md) |
| `map_data` | "The fork was killed" after a partition | Fixed: [daemon_outage_below_15_seconds_fails_job](bugs/daemon_outage_below_15_seconds_fails_job.md) |
| | `std::bad_alloc` | Fixed: [map_aborts_at_failed_allocation](bugs/map_aborts_at_failed_allocation.md) |
| | Without a quorum, an exit after `SIGTERM` takes 15 s | Not reproduced: 3.1 s in one run |
| | `--sort` with 200 clones | Fixed, and measured up to 32 clones: [sort_threads_grow_with_clone_count](bugs/sort_threads_grow_with_clone_count.md) |
| | A transfer is accepted by its last chunk | Fixed: [sort_transfer_accepts_missing_chunk](bugs/sort_transfer_accepts_missing_chunk.md) |
| | The merge checks the free space once | By reading, each chunk now does |
| | FASTA that is cut at a frame; a partition during `--sort` | [fasta_cut_at_frame_boundary_succeeds](bugs/fasta_cut_at_frame_boundary_succeeds.md), [sort_stalls_with_partition_between_clone_hosts](bugs/sort_stalls_with_partition_between_clone_hosts.md) |
| | Fault tests without `FLOCKFORK_POOL` | [Done](strict-checker.md) |
| `map_programs` | The status of `grep` | Fixed: [wrapper_sees_status_0_from_grep](bugs/wrapper_sees_status_0_from_grep.md) |
| | `truncate` and `symlink` in a task | Fixed: [task_truncates_host_file](bugs/task_truncates_host_file.md), [task_symlink_is_not_collected](bugs/task_symlink_is_not_collected.md) |
| | Descriptor 63, `2>log` and closed standard streams | Fixed: [wrapper_with_merged_stderr_hangs](bugs/wrapper_with_merged_stderr_hangs.md) |
| | `--readFilesCommand 'gunzip -c'` | Fixed: `test_aligner_accepts_its_command_for_gzip_files` |
| | A renamed host file stays visible | Fixed: [earlier_output_stays_after_task_renames_it](bugs/earlier_output_stays_after_task_renames_it.md) |
| | `O_RDONLY` with `O_CREAT` is not collected | Reproduced, and kept: the file is empty, and `flock(1)` needs it |
| `memory` | `SIGBUS` with `MAP_HUGETLB` and no free huge page | Not reproduced; see [hugetlb_refusal_names_wrong_cause](bugs/hugetlb_refusal_names_wrong_cause.md) |
| | A memfd belongs to root | Fixed: [inherited_memfd_belongs_to_root](bugs/inherited_memfd_belongs_to_root.md) |
| | An open deleted directory | Refused: [deleted_directory_fails_fork](bugs/deleted_directory_fails_fork.md) |
| | `MSG_WAITALL` returns a partial count | Fixed in part: [fork_shortens_blocked_receive](bugs/fork_shortens_blocked_receive.md) |
| | `munmap` or a discard overtakes the fork event | Fixed: [child_reads_zeros_after_overtaking_discard](bugs/child_reads_zeros_after_overtaking_discard.md) |
| | A snapshot removes `PROT_EXEC` | Fixed: [snapshot_populate_removes_execute_permission](bugs/snapshot_populate_removes_execute_permission.md) |
| | A guard page or a renamed file stops the standby | Fixed: [guard_region_is_a_lost_page](bugs/guard_region_is_a_lost_page.md). After a rename, or the removal of both hard links, clones fetched all pages; a standby was not tried |
| | Packet mode and `O_ASYNC` | Fixed: [pipe_modes_are_lost](bugs/pipe_modes_are_lost.md) |
| `operations` | `drain` misses a submitting host, and commits choose drained hosts | Fixed: [drain_returns_while_host_submits_a_job](bugs/drain_returns_while_host_submits_a_job.md), [drained_hosts_get_both_replicas](bugs/drained_hosts_get_both_replicas.md) |
| | A restore in place | Fixed: [store_init_refuses_restore_in_place](bugs/store_init_refuses_restore_in_place.md) |
| | Two daemons with one name | Fixed: [duplicate_host_name_leaves_one_replica](bugs/duplicate_host_name_leaves_one_replica.md) |
| | A daemon misses a rollback | Fixed: [isolated_daemon_misses_restore](bugs/isolated_daemon_misses_restore.md) |
| | A readdressed member | Fixed: [readdressed_member_never_rejoins](bugs/readdressed_member_never_rejoins.md) |
| | `prerm` under a real systemd | No defect, in one run in the emulator: `upgrade` leaves both units running; `remove` stops and disables them, and can be repeated |
| `followup_core` | The limits of a transaction; "space exceeded"; a fork at the quota | No defect by reading |
| `followup_map` | An input that changes through a mapping | Reproduced, with status 0, for a page that was dirty before the job. Not fixed: map.md requires a file that does not change |
| | A read error in a mailbox's overflow file | No defect: `ReadErrorOfTheOverflowFileIsReportedAndSkipsNoMessage` |

## Leads in 0.5.0

| Area | Lead | Outcome |
|---|---|---|
| `clients` | `pandas.read_parquet` around `map` hangs at exit | Not Flockfork's: 3 of 40 runs, and 2 of 40 with a bare `os.fork` |
| | A forkserver pool raises `ChildProcessError` | So it does after `os.fork` |
| | `O_DIRECT` | Fixed: [commit_of_direct_descriptor_gives_einval](bugs/commit_of_direct_descriptor_gives_einval.md) |
| | Polars aborts in a clone once the parent has used it. `k2 classify` is refused. A fork under `srun --mpi=pmi2` needs `flockfork run` | Seen, each with an error. Not investigated |
| | Python's `os.path.exists` and `glob` find nothing on a host without the working directory | Reproduced in Python's `map`; the command fails the job. Open: [python_map_misses_files_of_working_directory](bugs/python_map_misses_files_of_working_directory.md) |
| | `--un` files of bowtie2 and hisat2 differ for reads without bases; subinterpreters; SIF images of users other than root | Not pursued |
| `core` | `ff_fork` of a fork that is being removed gave `-ECANCELED` without a reason | Seen once |
| | Task crashes rewrite large member records: 32 crashes per second grew etcd's database to 275 MB | Dozens of clones were not tried |
| | Without prefetch, nested clones stalled for up to 19 s | Seen. None failed |
| `operator` | A record with a wrong checksum in the only surviving member may stop `forks`, retention and `remove` | Fixed for `remove`: [record_with_wrong_checksum_cannot_be_removed](bugs/record_with_wrong_checksum_cannot_be_removed.md) |
| | A moved member that returns with its old settings advises the removal of its successor | Fixed: [member_removed_with_etcdctl_adds_itself](bugs/member_removed_with_etcdctl_adds_itself.md) |
| | `DiscardData` deletes an earlier discarded copy; `ProbeDisk` ignores write errors; `drain` exits at a failed listing | No broken promise, by reading |
| | Retention ignores a fork that serves a nested one | Not reproduced in one run |
| `rmemory` | An inherited `GzipFile` that another thread reads gives `EINVAL` despite `seek(0)`, or aborts the clone | Seen without a script. 0.4.0 stalled |
| | `PR_SET_KEEPCAPS`, `setuid`, `capset` and `setgid` abort a clone | Seen without a script, also in 0.4.0 |
| | `test -d nonexistent/..` succeeds in a missing working directory | Reproduced. Open: [path_through_nonexistent_directory_is_found](bugs/path_through_nonexistent_directory_is_found.md) |
| | `samestat` fails for a file with a moved offset | Seen without a script |
| `rdaemon` | An elastic restart whose only host keeps refusing may block large parents there | Not tried |
| `rfinal` | `grep -r` on the parent of a missing working directory silently finds nothing | Fixed: [search_above_missing_working_directory_is_empty](bugs/search_above_missing_working_directory_is_empty.md) |
| `restore` | A daemon that is killed during the one lookup in `ServedFileSystem::Mount` may never exit, because its own descriptor table then has `/dev/fuse` | Not reproduced: a process that called `Mount` in a loop exited after each of 1,500 kills at random times. The server's thread reads from a cloned descriptor in a table of its own, whose close ends the lookup |
| `rfinal` | With `vfs=unix-dotfile`, an item's rollback or close may remove the parent's lock | Fixed: [python_map_removes_sqlite_dotfile_lock](bugs/python_map_removes_sqlite_dotfile_lock.md) |
| `clients`, last run | hisat2 may use a repeat index without `--repeat`; STAR's merger may drop records whose name starts with `@` | By reading. Not tried |
| | A read of an inherited `a+` file raises a bare `Illegal seek`; `ff_read_result` on a standalone queue gives `ENOENT`, not `EPERM`; a job in the directory of `serve` renames STAR's empty output to `.stale` | Seen. Not changed |
| `core`, last run | The kill after a standalone queue's end may overtake a slow commit of standard output; a background child's output is not checked for changed files | By reading. Not tried |
| `operator`, last run | `drain` ignores `quarantine/`, so replacing both disks after a restore lost a quarantined result | Fixed: [drain_ignores_quarantined_results](bugs/drain_ignores_quarantined_results.md) |
| | A very large old-format replica may outlast the 90 s of `results`; the hash check may never finish on a large database; a member that `etcdctl` removed may add itself again | By reading. Not tried |
| `rmemory`, last run | After a daemon restart, items read from the middle of a record that another thread was reading | 2 of 7 runs for the tester, 0 of 3 for a developer. The offset of the fork instant can lie there too. Not settled |
| `rstore`, last run | `ff_fork` aborts under Clang's ThreadSanitizer; a long copy on a host whose previous evacuation failed may still be restarted | Seen without a script; by reading |
| `rsqlite` | On Python 3.10, `map` hangs beside threads that attach, close and vacuum SQLite databases; `vfs=unix-excl` raises `disk I/O error` | Seen twice; seen once. Not investigated |
| `core`, final history | A new `map` job failed with "requested lease not found", about 7 s after the last TCP reset of its host, on a busy machine | Fixed: [expired_lease_fails_new_fork](bugs/expired_lease_fails_new_fork.md) |
| Test suite | `test_parent_continues_while_its_daemon_is_stopped[all_threads]` timed out after 60 s on 3ed1059, under load | Seen once; 46 further runs passed. Whether the system or the test is at fault is unknown. The leader thread's new robust mutex is not ruled out |
| `rcluster` | An ordered queue that spills to a full disk progresses slowly | Seen twice |

## Entries without a script

| Source | Entry | Outcome |
|---|---|---|
| Documents | L7, a task's output at a temporary path | [task_output_in_temporary_path_is_lost](bugs/task_output_in_temporary_path_is_lost.md), [container_tmpfs_files_vanish_silently](bugs/container_tmpfs_files_vanish_silently.md) |
| | W2, zeros before Linux 6.10 | [unmapped_reference_ring_gives_zeros](bugs/unmapped_reference_ring_gives_zeros.md) |
| | W5, a truncated bgzip file | [truncated_bgzip_long_read_fasta_succeeds](bugs/truncated_bgzip_long_read_fasta_succeeds.md) |
| | W11, W16 and C3, locks and executors in Python's `map` | [python_map_uses_private_locks_and_absent_workers](bugs/python_map_uses_private_locks_and_absent_workers.md), [python_map_copies_lock_of_bound_acquire](bugs/python_map_copies_lock_of_bound_acquire.md), [python_map_waits_for_lock_of_other_thread](bugs/python_map_waits_for_lock_of_other_thread.md) |
| | W13, a killed clone succeeds | [killed_redundant_clone_counts_as_succeeded](bugs/killed_redundant_clone_counts_as_succeeded.md) |
| | W18, the parent's exit status | [parent_exit_status_is_unknown](bugs/parent_exit_status_is_unknown.md) |
| | C2, a stopped daemon | [stopped_daemon_keeps_parent_paused](bugs/stopped_daemon_keeps_parent_paused.md) |
| | C4, no queue timeout by default | Kept: hosts that are down are promised only to delay a job |
| | C5, an owner that only submits | [queue_blocks_owner_that_only_submits](bugs/queue_blocks_owner_that_only_submits.md) |
| | C8, the largest clone fails at a host's limit | Kept: [C-9](contradictions/C-9.md) |
| | C9, a background process keeps standard output open | Kept: a pipe waits too, and an earlier end would lose its output |
| | C11, threads for unresponsive file servers | [mount_restore_threads_are_unlimited](bugs/mount_restore_threads_are_unlimited.md) |
| | C13, dropped IP fragments | [dropped_ip_fragments_stall_pages](bugs/dropped_ip_fragments_stall_pages.md) |
| | S3, a container with both sockets | [container_reads_other_forks_of_its_user](bugs/container_reads_other_forks_of_its_user.md) |
| | S8, the leader thread | [leader_thread_keeps_capabilities](bugs/leader_thread_keeps_capabilities.md) |
| | S9, `/proc/1/net` and the datagram's header | [init_process_shows_host_network](bugs/init_process_shows_host_network.md), [hop_header_is_not_authenticated](bugs/hop_header_is_not_authenticated.md) |
| | P3 and P4, faults that fail a job | [repeated_faults_fail_job](bugs/repeated_faults_fail_job.md) |
| | P5, the end of the parent's cgroup | [sandbox_exit_kills_page_source](bugs/sandbox_exit_kills_page_source.md) |
| | P6, the cuts with read groups | [P6](contradictions/P6.md) |
| | P7, leftovers | [killed_map_leaves_hidden_file](bugs/killed_map_leaves_hidden_file.md) |
| Journal | W7, page moves | [concurrent_migrations_hide_a_changed_page](bugs/concurrent_migrations_hide_a_changed_page.md) |
| | W8, the vDSO | [signal_frame_resumes_inside_patched_instruction](bugs/signal_frame_resumes_inside_patched_instruction.md) |
| | C3 and C10, and the documents' C6: valid memory calls | [child_reads_zeros_after_concurrent_mremap](bugs/child_reads_zeros_after_concurrent_mremap.md), [grown_file_mapping_fails_clone](bugs/grown_file_mapping_fails_clone.md) |
| | C4, C5 and O4, overload | [fault_replies_overflow_saturated_link](bugs/fault_replies_overflow_saturated_link.md) |
| | C6, slow faults | [slow_faults_after_standby_change](bugs/slow_faults_after_standby_change.md) |
| | C7, `changing_threads` | [changing_threads_stalls_under_emulator](bugs/changing_threads_stalls_under_emulator.md) |
| | C9, the worker's start | [worker_deadlocks_in_allocator](bugs/worker_deadlocks_in_allocator.md) |
| | C11, the deadline test | [deadline_test_failed_once](bugs/deadline_test_failed_once.md) |
| | S1, a guest that its user may not trace | [privileged_program_relays_agent_messages](bugs/privileged_program_relays_agent_messages.md) |
| | S2, the daemon's CPU time | [clone_calls_exceed_cpu_share](bugs/clone_calls_exceed_cpu_share.md) |
| | S3, a reused process ID | [reused_pid_acts_as_member](bugs/reused_pid_acts_as_member.md) |
| | O2, O3, O6 and O7, slow starts and admission | [slow_starts_under_faults](bugs/slow_starts_under_faults.md) |
| | O5, standbys in the queue; the wait reason | [standbys_starve_wide_fork](bugs/standbys_starve_wide_fork.md), [wait_reason_blames_unusable_host](bugs/wait_reason_blames_unusable_host.md) |
| | O8, `EINTR` from the file guard | [file_guard_interrupts_open](bugs/file_guard_interrupts_open.md) |
| | O11, a pending `SIGCONT` | [pending_sigcont_is_lost](bugs/pending_sigcont_is_lost.md) |
| Testers | A failed consumer is listed as succeeded | [job_with_failed_consumer_is_listed_as_succeeded](bugs/job_with_failed_consumer_is_listed_as_succeeded.md) |
| | Plain `unshare -m` counts as unconfined | By reading, only with exactly the host's mounts, so nothing was hidden from the parent |
| | The races of 2229c2e and 7193b20 | Fixed before, and still without tests |

## Leads of storage and `map` after 0.5.0

| Lead | Outcome |
|---|---|
| BGZF FASTQ without its end marker | Fixed as far as possible: [truncated_input_is_accepted](bugs/truncated_input_is_accepted.md) |
| Read limits with `--assume-independent` | Fixed as in 0.5.0: [assume_independent_accepts_read_limits](bugs/assume_independent_accepts_read_limits.md) |
| bwa without a known counter | Refused: [bwa_counter_fallback_moves_reads](bugs/bwa_counter_fallback_moves_reads.md) |
| A job in the directory of `serve` renames STAR's output | Reproduced, and kept. The job's output is complete, and `Aligned.out.sam.stale` is the empty file that STAR has created before its fork point. Dropping empty files would also drop another sample's empty result |
| `O_RDONLY` with `O_CREAT` is neither collected nor refused | Kept, and now in the manual. It is the very call with which `flock(1)` opens its lock, so a refusal would fail that, and a private copy would end the exclusion. Any open that can write a byte is checked |
| `map` took 4.5 GiB for 200 million reads | Not reproduced; see [map_memory_grows_with_input](bugs/map_memory_grows_with_input.md) |
| NFSv4 ACLs, `services` sections, a proxy's refusal | Fixed before: [ACL](bugs/replaced_output_loses_nfs4_acl.md), [endpoint](bugs/services_endpoint_is_ignored.md), [proxy](bugs/redirect_and_refusal_of_proxy.md) |
| Object Lock, slow completions, uploads that expire, the cleanup's keys | Fixed before: [two assumptions](bugs/s3_output_assumptions.md), [lost uploads](bugs/lost_s3_part_fails_commit.md), `test_cleanup_after_sigkill_renews_its_keys` |

## Leads of the file view

| Lead | Outcome |
|---|---|
| A mode without a group bit hides a file server's ACL | Fixed before: [served_mount_loses_granted_access](bugs/served_mount_loses_granted_access.md) |
| A long redirect of overlayfs | Reproduced. Open: [move_of_deep_served_directory_fails](bugs/move_of_deep_served_directory_fails.md) |
| Copies of a running VM have one boot ID, and take each other's disks for shared | By reading, they do. Not run: two file systems under one kernel cannot have one device number, and no VMs were available. Whatever a daemon draws before the copy is copied too, so a fix needs a challenge in each fork. The manual requires a reboot |
