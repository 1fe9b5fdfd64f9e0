# Tasks mixed two versions of a file that they opened for update

Found by a tester (a model) of the clients.

**Symptom.** With `--collect-directory`, each task queried a shared SQLite database. It was replaced during the job, which succeeded with rows of both versions.

**Cause.** SQLite tries `O_RDWR`. The shim logged that as the task's own change, even if the open failed, and the worker dropped all reads of that path.

**Fix.** Such an open of a file with contents is no change if the user may not write it. Otherwise it makes a private copy, and the reads up to that open are compared.

**Test.** `test_file_that_tasks_open_for_update_is_compared`.

**Cost.** One `faccessat` for each such open.
