# Leads about forks, the queue, etcd, results and tasks

Testers (models) and a model that read the code reported these for `3e673cad`. A developer (a model) examined them. "By reading" means that nothing was run.

| Lead | Outcome |
|---|---|
| After a lease expiry, 4 of 80 queued jobs with long host lists were still queued after 80 s | No stall. The jobs run one after another on one host, in 0.26 s each on two free cores, and in 0.25 s with a short list. Four such pools on two cores took 1.4 to 1.7 s for each job, and kept starting jobs until the script's deadline. The longest gap was 9 s |
| An elastic restart whose only host keeps refusing blocks large parents there | Fixed: [elastic_restart_holds_idle_host](bugs/elastic_restart_holds_idle_host.md) |
| Task crashes grow etcd | Reduced: [task_crashes_grow_etcd](bugs/task_crashes_grow_etcd.md) |
| A large replica of format 1 outlasts the 90 s of `results` | Fixed. Its host sent empty chunks while it verified the file, but the command's daemon dropped them. `ReadOfFormat1ShowsProgressBeforeItsFirstByte` checks that the reader gets them; no replica of that size was tried |
| `ff_fork` of a fork that is being removed gives `-ECANCELED` without a reason | Fixed, with the cause inferred: a wait that started after the removal had no record to take the reason from. `ForkThatIsRemovedBeforeItsWaitNamesTheRemoval` |
| `ff_read_result` on a standalone queue gives `ENOENT` | Fixed: it checks the handle first, and gives `EPERM`. The guest `task_limits` checks that. The bare `Illegal seek` of an inherited `a+` file was not examined |
| A prefix or a mistyped ID is taken for another ID | One case, fixed: a job's prefix that ended within the user ID counted as another user's complete ID, and gave "permission denied" or "there is no job". `test_prefix_of_a_jobs_id_can_end_within_its_user_id`. By reading, an empty ID matches nothing, and an ID of full length only itself |
| A coordinator that has taken over fences a healthy attempt behind a partition | By reading, no defect. For a time after an election in etcd a lease proves nothing, so three response timeouts decide alone, as architecture.md says. Otherwise a host with a lease keeps an inherited attempt. The clone restarts, and its result counts once |
| A fork is final before its queue completes | By reading, settled earlier: `TASKS_FINISHED` keeps the fork running until its owner decides. What remains is a kill or a lost daemon, and a final state must not change |
| An ordered queue crawls on a full disk | By reading, intended. Without room for outputs only the first unfinished task runs, once the consumer has taken everything before it. The job progresses, one task at a time |
| `ProbeDisk` ignores write errors | By reading, no broken promise. The probe detects stalls. A disk that returns errors refuses reservations and replicas, and the audit reports its files. Leaving the pool would also end the reads that still work |
| `DiscardData` deletes an earlier discarded copy; `drain` exits at a failed listing | By reading, kept. The first bounds the space of such copies. After the second the host still drains, and the command can be repeated |
| In a container without a PID namespace, an orphan cannot reach its forks | Reproduced, and open: [container_orphan_loses_its_forks](bugs/container_orphan_loses_its_forks.md) |
| One of 8 clone hosts falls to 5 Mbit/s, and the job may not end | It ends. minimap2 on 150,000 pairs gave all records in one run of each case: in 5 s without the limit, in 4 s with it from the start, and with it from the third second in 7 s, or 12 s with `--sort` |

## Known issues that stay open

| Issue | Outcome |
|---|---|
| `exit_without_daemon_prevents_expiry` | [No fix exists](bugs/read_results_never_expire_after_daemon_restart.md) for `_exit`, which leaves the same trace as a crash. The case of a container was not attempted |
| `killed_daemon_of_paused_host_never_exits` | Not built. `SIGCONT` as the init process's parent-death signal would end the wait, but `test_read_of_a_served_file_blocks_until_init_ends_the_clone` needs that process to stay stopped. The daemon would have to read a clone's served files without FUSE |
| `pages_expire_lease_on_slow_link` | [A lower minimum rate failed](bugs/pages_expire_lease_on_slow_link.md) |
| `daemon_aborts_without_heap_memory` | Not attempted again: gRPC aborts at its first failed allocation |
