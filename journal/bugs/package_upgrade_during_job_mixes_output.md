# A package upgrade on a clone's host mixed a job's output

Found by a tester (a model) of the operator's tools.

**Symptom.** `dpkg` upgraded a program on a clone's host during a job, which succeeded with records of both versions.

**Cause.** The host compared its packages with the parent's once for each fork, and the programs that tasks execute were not compared.

**Fix.** It compares them for each task, so later tasks get the parent's `/usr`. Executed programs count as read files.

**Test.** `test_tasks_get_the_packages_of_the_parent_after_an_upgrade_of_their_host`.

**Cost.** About 15 `stat` calls for each task.

A clone that is already running keeps its host's `/usr`. Failing it would end long clones at every unattended upgrade.
