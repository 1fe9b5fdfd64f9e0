# A job failed when its host returned after more than 20 s

Found by a tester (a model) of clients, in its record of requests.

**Symptom.** An attached job with an `s3://` output, or Python's `map`, fails with "tasks remain, and every clone is final" after a partition or a pause of its host.

**Cause.** The clones end by themselves 20 s after the queue's host has lost its lease. The queue made its owner fork again only if the fork had been killed as abandoned. The pool does that for other jobs of
`flockfork map`, but spares the workers that must abort an upload, and knows no job of Python.

**Fix.** A fork is abandoned too if its last clone has ended for the loss of a queue that still exists.

**Test.** `test_job_forks_again_after_its_workers_have_given_up_its_host`. It takes 35 s, for that timeout.
