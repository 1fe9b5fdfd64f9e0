# A drain of a parent's host fails its jobs

**Found by.** A tester (a model), area `followup_core`. Scripts: `drain_fails_accepted_jobs.sh`.

**Symptom.** On a draining host, a job cannot fork again after a daemon restart, and a resident parent's
new jobs fail.

**Cause.** A draining host refuses every new fork.

**Fix.** Not fixed, and no code was tried. `docs/commands.md` promises that refusal, and that the host
has no served fork once `drain` has returned. Admitting a resident parent's jobs would break both.
Admitting only repeated forks needs a flag from each client, and `drain` would have to count a job while
its daemon is down.

**Test.** Only the script.
