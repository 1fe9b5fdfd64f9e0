# Merged files omitted tasks

**Found by** a tester (a model), area `connectors`, with the script `merged_files_omit_tasks_after_failed_open`.

**How it showed.** With the worker at its descriptor limit, kraken2's report and output lacked 4 to 12% of the reads,
with status 0.

**Cause.** The worker's own `EMFILE` became the result of the task's `open`, kraken2 ignored it, and the merge accepted
a task without the file.

**Fix.** A lack of descriptors, memory or space in the worker fails the run. Independently, a merged file must come from
all tasks or from none.

**Test.** `MergedFilesTest.RefusesFileThatOnlySomeTasksWrite`. Seen to fail with 0.4.0.
