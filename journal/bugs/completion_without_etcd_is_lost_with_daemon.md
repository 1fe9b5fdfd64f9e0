# A successful job was listed as failed if its outcome never reached etcd

Found by a developer (a model), as the remainder of [fork_fails_although_its_queue_completes](fork_fails_although_its_queue_completes.md).

**Symptom.** `map` exited 0 during an outage of etcd, and its daemon ended before etcd returned. `flockfork wait` then exited 1.

**Cause.** A record without `task_outcome` meant both "tasks remain" and "the queue could not say".

| Option | Outcome |
|---|---|
| Keep every such fork undecided until its queue writes an outcome | Rejected: each queue would have to watch its forks, and a fork that no queue knows would never end |
| Derive it from the clones' failure reasons | Rejected: a clone that loses its queue can exit with any status |
| Ask the queue's daemon when a clone becomes final | Chosen |

**Fix.** Whoever records a clone's end in a fork with a failed clone first has the queue's daemon write any outcome that is due. Without that
confirmation the member record says so, and the fork is `unknown` instead of `failed`; `wait` exits 3. So is a fork that the janitor ends, and one whose
owner's confirmation cannot be read: after 5 minutes without its host, after a boot, or in a container.

**Cost.** One call for each such clone, of up to 3 s if that host is down. A job that has really failed with its daemon is `unknown` too, and so is
the fork that a job has replaced after a restart of its daemon.

**Tests.** `test_outcome_that_is_lost_with_its_daemon_is_unknown`. `check_job_state` no longer excuses `failed` for a successful job.
`check_commands` at first compared only "succeeded or not", so it took `unknown` and `failed` for each other. It now has a set of allowed states: `unknown` needs a
standalone queue and a fault or delay of etcd or of the fork's hosts, and a completed queue whose daemon was lost must not be `failed`, unless its clones had ended first or were killed.
