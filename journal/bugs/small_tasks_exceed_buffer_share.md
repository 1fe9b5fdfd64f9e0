# Small tasks took daemon memory outside the buffers' share

- Found by: a tester (a model), area `access`.
- Symptom: eight queues of 65,536 tasks of 8 bytes took 141 MiB with `memory_limit_mib=128`.
- Cause: a payload on disk was charged nothing, and the queue's and the scheduler's entries never were.
- Fix: each payload is charged 320 bytes in an account of its own, and a submitter waits while that account cannot grow.
  Each queue keeps its allowance of 1 MiB, about 3,000 tasks, so none depends on another.
- First attempt: asking for the next 320 bytes before each credit. Accounts ask the host only at multiples of 1 MiB,
  which the tasks within a credit crossed unchecked.
- Test: `test_small_tasks_stay_within_the_buffer_share`. It failed with the first attempt, at 149 MiB.
