# A task could not stat its input

Found by a tester (a model), area `pipelines`.

**Symptom.** fastp failed without a shared file system.

**Cause.** Only opens were redirected.

**Fix.** If the path is missing, `stat` describes a sparse file of the input's size.

**Test.** `test_task_can_stat_an_input_that_its_host_lacks`. Seen to fail on the old code.
