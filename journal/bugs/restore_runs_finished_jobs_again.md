# A restore of etcd ran jobs again that had been killed or had succeeded

Found by a tester of the operator's tools (a model).

**Symptom.** A job that was queued at the backup and killed later ran after the restore, and replaced a later job's output. One
that had succeeded failed for lack of its image, and overwrote its report.

**Cause.** The scheduler started every unfinished record, and nothing told it that the records were old.

**Fix.** etcd holds the ID of its own cluster, which `store init` changes. A daemon that finds another one ends all unfinished
jobs as `unknown` before it serves a call, and then writes the new ID. No controller runs for them. For a backup from before that
key, the ID in the data directory decides.

**Attempts.** A cleanup by a controller was rejected, because it would write the report and judge the outcome from old artifacts.

**Cost.** A restore from a member with current data also ends the queued jobs, since it looks the same. Staging directories of the
ended jobs can remain. A return of all members to old disks without `store init` keeps the ID, and is not recognized.

**Test.** `test_restore_runs_no_job_again`.

A tester (a model), area `operator`, found that a backup of `3e673cad`, which lacks the key with the cluster ID, still ran a killed job if the first daemon had no record of the former cluster either.
`store init` now adds that key to the data that it restores: `test_restore_of_a_backup_without_a_cluster_id_runs_no_killed_job`.
