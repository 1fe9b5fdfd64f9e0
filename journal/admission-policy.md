# One admission policy

Two components decided who gets a host. The queue of forks had shares, bypass counts and holds. The scheduler of detached jobs started a controller only if it saw a free host,
so a queued job was invisible to the queue, and three rules of the scheduler made up for that:

- a blocked job got its controller if forks were queued or a later job of its user could start;
- or if a smaller job of another user had started;
- the key `fork-queue/waiting-job` told running jobs to give up idle clones.

Preemption would have needed a fourth, an estimate of whether the queue would preempt for the job. Its first version had one.

| Option | Problem |
|---|---|
| Keep the rules, and add the estimate | Two policies that must agree. The estimate did not know the cores of attached jobs |
| Write queue entries for jobs without a controller | The entry needs the image's size and platform, and its grant would wait for a process to start |
| Always keep eight controllers for each user, without looking at free hosts | Eight jobs for one busy host block all others of that user |
| **Each user's first job always gets a controller** | One idle process for each user with a backlog |

The last was built, and the three rules and the key are deleted. It had been rejected before, because a later job of higher priority could not pass the waiting one.
Now the queue orders forks by priority, and a job is blocked only by the controllers of jobs that precede it. Counting all waiting controllers, as before, would let a stream of younger small jobs block an older one.
Jobs with other `--clone-hosts` get their own controller, up to four, or a job that waits for one host would keep its user from preempting on all others.

The cost is the ramp in a full pool: a user's second job gets its controller only once the first has a clone, so many small jobs preempt one after the other.

The bypass counts of the queue stay. A fork of a fixed size cannot take hosts one at a time, and other forks of that kind cannot be preempted, so only a hold keeps it from starving.
Jobs of `map` no longer become overdue, which would override priorities.
