# A fast server's clock failed the jobs of a detached parent

Found by a tester (a model) of files. It was a regression of [the comparison with the capture](tasks_read_two_versions_of_a_file.md).

**Symptom.** A file was written on a server that is 5 s ahead, and a parent was then detached. Each job failed.

**Cause.** The server's timestamps were compared with the capturing host's clock.

**Fix.** The capture records the size and times of the files that the arguments name, also as a prefix, and of those below their directories and the
working directory, up to 4,096 entries. Such a version passes whatever its time, under any path. Another version at a recorded path, or its absence,
fails the job, which also catches the swap for an older file or directory.

A margin would let real updates pass. The latest time that the capture sees on a server would be a bound for its clock, but one file with a wrong date would end the check.

**Test.** `test_detached_parent_reads_a_recent_file_of_a_server_whose_clock_is_ahead` and `test_detached_parent_gets_no_older_or_deleted_file`.

**Cost.** Up to 4,096 `statx` calls for each detached parent or job, and about 100 bytes of its description for each file.

**Open** for other files: `tests/known_bugs/jobs/fast_server_clock_fails_detached_parent.sh`. Such a file is still judged by its time. It is refused if its age at the capture was below the server's lead, and an older replacement passes. A client that
may not write cannot tell the first case from an update just after the capture: a time of T + 3 s, for a capture at T, is
that of a write at T - 2 s on a server that leads by 5 s, and of a write at T + 3 s on a correct one. Once the hosts' clocks have passed it, [no read-only request](slow_file_server_clock_gives_later_bytes.md) differs between them.

| Option | Why it fails |
|---|---|
| Accept the later time of a file that the capture has not recorded | Brings back the wrong answer, an old index with a new companion, for a program that names its files itself |
| Delay `serve --detach`, and date the capture at its end | Each detached job would wait as long as the largest lead that is tolerated |

Two deletions are exempt. An existing test showed that users withdraw empty marker files between jobs. A reviewer (a model) showed that Python looks up a loaded script for each warning
(`test_task_warns_after_the_script_of_its_detached_parent_is_deleted`).
