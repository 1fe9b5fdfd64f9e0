# A short fault around its first fork failed a job

Found by the stricter promise checker (a model ran it), in five episodes with resident parents.

**Symptom.** `flockfork map` exited with status 1 although it had only seen a restart of its daemon after the fork, or
a stalled disk under one etcd member.

| Error | Cause | Fix |
|---|---|---|
| "Connection reset by peer" | Recovery began only after `ff_attach_fork`, which follows the fork | The job keeps the lost queue, whose next call starts the recovery |
| "etcd is unavailable" | That call reads the fork's record, and gave up after 3 s | The job repeats it until etcd answers, or the job is interrupted |
| "host host2 is down" | When the stalled leader continued, all hosts lost their leases for a moment. The parent's host looked for the submitting host only once | It looks until the fork's timeout |

**Cost.** A fork for the queue of a dead host fails at its timeout, and no longer at once.

**Tests.** The three cases of `tests/promises/test_narrow_windows.py`. Each fails without the fix (seen).
