# A job failed if all its clone hosts were down at its start

- Found by: a tester (a model), area `documented`.
- Symptom: `map` failed at once during a restart of its two clone hosts.
- Cause: the command's check and the first placement counted only live hosts. The promise and its checker had been given
  an exception for that.
- Fix: both also count the hosts that are down, so the job waits in the queue. The exception is removed. A job whose
  hosts never return waits until its queue timeout. A plain `ff_fork` still fails at once.
- Test: `test_job_waits_while_all_its_clone_hosts_are_down`, which fails on 0.4.0.
