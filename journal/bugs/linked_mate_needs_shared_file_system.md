# A link to the second mate needed a shared file system

Found by a tester (a model), area `everyday`.

**Symptom.** Every task failed if a wrapper had staged the mates with `ln -s`.

**Cause.** The aligner opens the second link after its fork point, and the shim resolved it on the clone's host.

**Fix.** The fork point records which paths in the arguments lead to an input.

**Test.** `test_task_knows_the_working_directory_and_links_that_its_host_lacks`. Seen to fail on the old code.
