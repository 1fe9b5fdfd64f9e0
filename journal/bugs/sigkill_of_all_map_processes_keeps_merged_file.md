# SIGKILL of all of `map` left its files

Found by a tester (a model), area `history`.

**Symptom.** With `map` and its cleanup process killed together, as by a batch system, the job was `failed`, but its merged file and its staged output stayed.

**Cause.** The daemon finalized the record of a closed connection at once, unless the commit had begun.

**Fix.** It hands any such job with recorded files to a controller of the pool. The commit permit is dropped first, since the daemon has seen that no commit began; so the state is still `failed` if the cleanup fails.

**Cost.** One short process for each such job, which is `failed` a fraction of a second later.

**Test.** `test_pool_cleans_up_after_a_map_that_dies_with_its_cleanup_process`.
