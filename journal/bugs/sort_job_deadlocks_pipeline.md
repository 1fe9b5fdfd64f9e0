# A sorted job starved its producer

Found by a tester (a model), area `pipelines`.

**Symptom.** `map | map --sort` hung on a full pool.

**Cause.** A sorted job keeps idle clones, also before it has input.

**Fix.** It forks only once its first task is cut, when the producer has a host. Cost: the start no longer overlaps that
wait.

**Test.** `test_job_without_input_leaves_the_hosts_to_its_producer`. Seen to fail on the old code.
