# Scheduler ignores clone hosts of parent

Found by a tester (a model), area `jobs`.

**Symptom.** The scheduler does not know the --clone-hosts of `serve --detach`. It starts controllers on other hosts, and without room. While that host is drained, eight such jobs block all further jobs of the user, also those with a high priority for the idle rest of the pool.

**Cause.** The parent's default is in the image's header, which only the launch read.

**Fix.** The accepting daemon copies it into the job's demand. A reviewer (a model) showed that a mistyped list then queued jobs forever, so it refuses a list without a known host that runs clones.

**Cost.** None. Jobs that an earlier release has accepted keep their empty list.

**Test.** `test_jobs_for_the_drained_hosts_of_their_parent_block_no_other`, `test_job_is_refused_if_the_pool_lacks_the_hosts_of_its_parent`.
