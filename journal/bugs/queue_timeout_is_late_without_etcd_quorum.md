# The queue timeout needed etcd

Found by a tester (a model), area `clients`: `queue_timeout_is_late_without_etcd_quorum`.

**Symptom.** Without a quorum, `queue_timeout=5` gave `CloneFailedError` after 61 s.

**Cause.** The task queue learnt of the timeout only from the fork's record.

**Fix.** It keeps the deadline of a fork that it has seen waiting, and applies it if etcd is unreachable and no worker has connected.

**Test.** `test_queue_timeout_expires_without_etcd` in `tests/pool/test_elastic_jobs.py`. It failed on 0.4.0.
