# Open: a parent that has called `execve` blocks `drain` and expiry

Found by a tester (a model), area `operator`.

**Symptom.** A parent joins its clones and calls `execve` without `ff_close_cluster`. `drain` waits for it to read its results, and the collected
fork does not expire while the new program runs. No data is lost.

**Cause.** `ParentMember::DetermineOutcome` knows only a close and the exit of the pidfd. Recovery and retention identify a parent by its process ID
and start time. All of these survive `execve`.

**No fix was built.** Two were considered, from reading the code:

| Option | Obstacle |
|---|---|
| Treat the end of the parent's connection as a close | A parent keeps its handle across a restart of its daemon, which also ends the connection |
| Record an identity of the address space, and compare it in the daemon, in recovery and in retention | It needs a new stored field. A false match ends the handle of a live parent, and lets the results that it has read expire |

Both must also define the parent's outcome. Today it is the new program's exit status, and a failure keeps the results that were read uncollected.

**Test.** The script of this name is an expected failure.
