# Queued jobs fail at half of quota

Found by a tester (a model), area `operator`.

**Symptom.** `map --detach` accepts jobs until their records fill half of etcd's quota, which is also the limit for forks. The accepted jobs then fail for good with ENOSPC, one after another.

**Cause.** Submissions and forks had the same limit, and a refused fork was final.

**Fix.** Submissions are refused at three eighths of the quota. A job whose fork meets the limit all the same waits, and names the quota. Waiting alone would not do: only finished jobs free the space.

**Cost.** A pool accepts a quarter fewer queued jobs.

**Test.** `test_accepted_jobs_succeed_when_their_records_fill_etcd`.
