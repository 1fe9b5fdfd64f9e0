# A clone's calls took CPU time from other users

- Found by: reading, in `journal/clone-cgroups.md`.
- Symptom: beside a clone that polled `ff_receive_message` on four threads, another user's clone got 17% of the emulated
  core instead of half.
- Cause: the daemon serves calls at ten times the weight of all clones, and only fault threads were charged.
- Fix: each call of a member first waits for the debt in its clone's `DaemonCpuAccount`, and is then charged twice its
  thread's time. The other user now gets 57 to 59%, so the factor is somewhat high.
- Cost: on a host with several busy clones, a call of one that has used its share can wait for up to 250 ms.
- Remaining: a call is charged at most 20 ms. Task sessions, the file guard and restores of further processes are not
  charged: a clone that uses its whole share has only 0.03 cores left for the daemon's work, which would slow ordinary
  `map` jobs.
- Test: `test_calls_of_a_clone_leave_another_user_its_cpu_share`. It failed on the old code.
- Later: a loop of claims that time out is charged too, since that delays no task. The test's case `claim` covers it, and
  its case `start-processes` is the expected failure for the rest.
- The rest: the start of a further process is charged like a call, and task sessions and the file guard after each millisecond. So that
  this does not hold a job back on cores that are idle, the daemon may always use a sixteenth of the clone's own time. The case
  `start-processes` is a regular test now. The threads that encrypt task streams stay uncharged, like other network traffic.
