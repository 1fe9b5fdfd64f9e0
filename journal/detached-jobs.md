# Jobs that belong to the pool

## The problem

A job lived in its `map` process. A logout or the loss of that host discarded its work, a power cut lost the queue, and a job that
failed before its fork left no record. The 1,000 retained forks covered three hours at 300 jobs an hour.

## Decisions

Only the chosen option of each row was built. The others were rejected by reasoning.

| Question | Choice | Rejected |
|---|---|---|
| Who starts controllers | One elected scheduler that watches the records, and two standbys that it wakes. It calls a host, which claims the job by compare-and-swap | A watch in every daemon: 1,000 hosts would get every event, and watch while idle |
| When | Once the active forks leave room, or one for each user while other forks are queued | Always one waiting controller for each user: a later job of a higher priority would be behind it |
| The commit point | The rename or the completed upload. A successor asks the storage whether it has happened | A commit record in etcd with a list of renames: the storage must fence in any case, and the index would have to fit into the record |
| The ID | Chosen by `map`, with its user ID. A job starts without a round trip, and a repeated submission is idempotent | From the daemon: a reconnecting `map` could then claim any ID |
| History | Immutable segments of 256 records on two hosts, listed in etcd. The same files hold credentials | etcd: 250,000 logs of up to 4 KiB are up to half of its quota. Appended logs: replicas could diverge |
| A lost submitter or only its daemon | A lock of `map` in its staging directory, which another host tests | A timeout: it either ends a job that waits for its daemon, or keeps the partial output for long |
| Sandboxed submitters | Refused | Rebuilding the sandbox for the controller, as for a clone |

## Measurements

`PYTHONPATH=tests python3 bench/jobs/time_job_service.py CASE`, on a local pool of 6 hosts. The 32-core machine had a load of about 40.

| Case | Result |
|---|---|
| `takeover`: a sorted job of 4.2 to 4.5 s loses its controller's host after 80% of that time | Replaced after 2.3 to 3.0 s. A kill adds 6.0, 2.6 and 2.4 s, and a pause 5.5, 4.1 and 6.2 s. 11 to 18 of 18 tasks are replayed |
| The same without replay | A kill adds 5.9 to 6.5 s, and a pause 8.1 to 8.8 s |
| `submitter-loss` | The clone's host is free after 2.6 to 3.4 s, in six runs |
| `backlog`: 10,000 queued jobs | No further process or thread. The six daemons grow by 13 MB in all, but the three etcd members by 231 MB, so the target of 100 MB in all is missed. 34 submissions a second; listed in 0.42 s |

The full cohort check had no violation in 128 jobs, 264 submissions and 135 controllers, with 16 faults of hosts and one power cut.
Neither had 100,000 seeded histories (`job_service_test --gtest_filter='Takeover*' --gtest_repeat=50`), whose controllers and storage are models.

With 250,000 generated records, `jobs --json` took 3.8 s, with `--state failed` (50 rows) 0.11 s, and with `--state queued` 0.02 s. `logs` of an archived job
took 0.05 s. An attached job waits 4.7 to 6.6 ms for its last update.

## What failed

- A successor replayed none of 18 tasks. With `--data-path auto`, each task also names a job file of its controller, so its key differed.
  A detached job now always reads directly.
- No interface shows Landlock rules, so the submitter must read a secret from `/proc` of a probe process outside its domain. I first used
  `environ`, which root read in spite of its rules. The link of a descriptor is refused.
- Recording a staging directory after its creation leaks it if the host dies in between. Temporary names now have the job's ID and epoch, and a
  successor deletes those of earlier epochs. An S3 upload still has that window.
- The scheduler first marked a lost submitter's fork as abandoned, which lists it as `unknown`. If the daemon is known to be gone, it must be `failed`.
  That now holds for the job, and [no longer for its fork](restored-tests.md#restored-or-replaced).
