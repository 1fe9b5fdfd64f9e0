# The checker and the manual disagreed on a fork of a cut-off submitter

Found by the promise check on 9707624e, profile `resident-mixed`, multicast.

**Symptom.** `check_job_state` reported the fork of a successful job as `unknown`. The job's host was cut off for 8 s, and its lease expired before the job ended.
The output was right.

**Cause.** Tasks need no etcd, so a job can succeed on a host that the pool cannot ask. The pool must end the fork without that answer, and the state never changes.
`docs/commands.md` says so ("lost or cut off"), but `docs/guarantees.md` and the rule allowed only the end of the daemon.
The stronger statement cannot be kept, unless a fork waits without limit for a host that may never return.

**Change.** The rule and that page now also allow an isolation of the job's own host that lasts at least a lease, and covers the job's end. Shorter faults, and those of other hosts,
are still violations: `test_successful_job_is_listed_as_unknown_if_its_host_lost_its_lease`.

A reviewer found that the first version also excused slow links, isolations that had healed, and forks that are not jobs. It was narrowed, and the test has the first two boundaries.
