# The outcome of each lead about jobs, S3 and `map`

Testers (models) reported these, or suspected them without a script. A linked file has the attempts, and says what remains.

## Suspicions

| Lead | Outcome |
|---|---|
| Two jobs with one output mix BAM and index | Real, and fixed: [files](bugs/concurrent_jobs_mix_bam_and_index.md), [S3](bugs/s3_deletion_removes_concurrent_index.md) |
| Another file of equal size passes for the job's output | Real in a unit test, and fixed except on FUSE and 9p: [concurrent_jobs_mix_bam_and_index](bugs/concurrent_jobs_mix_bam_and_index.md) |
| A report on a stream precedes the commit | Real, and fixed: [report_stream_precedes_commit](bugs/report_stream_precedes_commit.md) |
| The hook for an opener deletes a file in use | Real, and fixed: [open_hook_unlinks_written_file](bugs/open_hook_unlinks_written_file.md) |
| A successor aborts another job's empty upload | Real, and fixed: [successor_aborts_upload_of_other_job](bugs/successor_aborts_upload_of_other_job.md) |
| `remove` of a job's fork skips the fence | No defect: `test_end_of_a_fork_ends_the_job_of_a_paused_controller`. The removal of a fork that has ended does not kill its job, as documented |
| A restore forgets the `kill` of a paused attached `map` | By reading, only if the job's daemon has not heard of the `kill` before the restore; otherwise its reply waits in the socket of `map`. No fix is possible while attached jobs outlive a restore, since no record of the `kill` remains. A staging file that the `kill` has deleted stays deleted |
| `--job-key` with a lane's link retargeted | No defect: `test_job_key_compares_the_target_of_each_lane`. If another lane has been deleted, no target is compared |

## Failed jobs and hangs

| Lead | Outcome |
|---|---|
| A detached job outlives its temporary keys | Kept. The job fails with the server's code. A renewal would run the user's `credential_process` on other hosts, which is a feature |
| Workers wait forever for the input's host | No further case, by reading `JobFileStore::ReadExtents`. The errors that count as an outage are a lack of descriptors, 512 unfinished reads, and a file that the controller has yet to publish again. Each ends by itself, or with the controller |
| Queued jobs grow etcd | Bounded: submissions are refused at three eighths of the quota, as `test_accepted_jobs_succeed_when_their_records_fill_etcd` shows. The 231 MB of memory for 10,000 jobs remain |
| A hard link to an input fails its job | No defect: `JobStorageTest.HardLinkIsNoChange`. `chmod` and `touch` count as changes, as documented |
| A detached parent needs its first host for a file that its image lacks | Kept, and stated at the top of jobs.md. No other host has that file |
| A sorted job from S3 stalled for 50 s on 64 machines; a sort gave up hosts on 48 | Not tried again: both need separate machines |
| A fork of a backlog never ended; a job with duplicate marking had another output | Not tried: both were seen only in code that was never released |
| The memory of `map` grows with the input | [map_memory_grows_with_input](bugs/map_memory_grows_with_input.md) |

## Other promises

| Lead | Outcome |
|---|---|
| An upload stays after a host's loss | A detached job's successor aborts it: `test_successor_aborts_an_unrecorded_upload`. For an attached job, no process with its keys survives a power cut, so only a lifecycle rule can |
| MinIO keeps listing a finished upload | Open, in the README. No request removes the entry |
| The outcome stays `unknown` | A job's is read from its storage: `test_recovered_job_has_its_read_count_or_none`. A fork's [stays `unknown`](bugs/completion_without_etcd_is_lost_with_daemon.md) if only the lost daemon knew it |
| A takeover may run finished tasks again | No defect: `test_successor_runs_no_finished_task_again`. The benchmark's "replayed" tasks are those whose results were reused. The tasks of a lost host do run again |
| `--data-path direct` writes through the submitter | Kept, and documented: small outputs, and parts that no other host could write |

## Assumptions about dependencies

| Assumption | Outcome |
|---|---|
| `fchmod` keeps an NFSv4 ACL | Fixed: [replaced_output_loses_nfs4_acl](bugs/replaced_output_loses_nfs4_acl.md) |
| A part needs no `Content-MD5`; a completion takes under 150 s | Fixed: [s3_output_assumptions](bugs/s3_output_assumptions.md) |
| The first keys can abort an upload | Fixed: `test_cleanup_after_sigkill_renews_its_keys` |
| An upload lasts as long as its job | Fixed: [lost_s3_part_fails_commit](bugs/lost_s3_part_fails_commit.md) |
| A profile's endpoint is at its top level | Fixed: [services_endpoint_is_ignored](bugs/services_endpoint_is_ignored.md) |
| `CURLE_RECV_ERROR` is a broken connection | Fixed: [redirect_and_refusal_of_proxy](bugs/redirect_and_refusal_of_proxy.md) |
