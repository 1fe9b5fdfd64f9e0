# The retries of detached jobs

## Problem

Testers (models) showed many ways in which one host's fault or a short outage failed or hung an accepted job. Most had one of two causes. Every early end of a controller used one of four attempts,
which took 1.5 s in all. And only the expiry of a lease replaced a controller, although a host with a lease can have a hung mount or no route to its peers.

## Decision

One host's fault or a passing outage only delays a job. [The manual](../docs/jobs.md#retries) has the limits. `RetryJob` in `job_rules.cc` applies them, from a cause that the controller's daemon determines.
No rule of fencing has changed: a replaced controller loses its epoch in the same transaction as before. The rejected options were judged by reading, and not built.

| Question | Rejected | Chosen |
|---|---|---|
| Who recognizes a condition of the pool | A status code for each, through the fork's layers | The daemon looks at the pool after any error. A fork's error keeps only its text, and a wrong guess costs only seconds of the 10 minutes |
| How to measure the time without progress | The time of the first error in the record | A sum of durations. A timestamp would count a power cut, so that the first late mount after it failed the job, and it would compare the clocks of two hosts |
| What is progress | A started clone | More written tasks than any earlier controller had. Clones start in each attempt of a job whose output is refused, which would never end |
| The limit | `restart_timeout_seconds`, which is 60 s | A setting of 10 minutes, since file servers boot more slowly than that |
| The next host | The one with the fewest failures | The one with the oldest. After an outage that all hosts had, counts can send all four attempts of a cleanup to the one broken host |
| A hung mount | A limit on the time without progress | A probe that fails here and succeeds on another host. Tasks can take hours, and a restart of the file server would replace every controller, and leave processes that cannot be killed |
| A host that reaches only etcd | It gives up its lease | Its scheduler and controllers give up their roles. Each idle daemon would have to probe its peers, and a failed switch would make all hosts leave and join in turns |
| Errors of a broken mount | Only classify each call | Also probe the directories before any failure becomes final, since libraries report such errors as malformed input |

## Costs

A job that can never run, but whose error looks passing, fails after 10 minutes and about 45 attempts instead of a few seconds. That includes a job whose clones all fail.
A backlog whose image hosts are down claims and releases up to eight jobs of each user in each pass of the scheduler.
