# The second fork of a task queue kept its idle clones

**Found by** a tester (a model), area `records`.

**Symptom.** Another fork timed out although no task ran.

**Cause.** A queue dismissed clones only if it had one fork, and it counted ended forks too.

**Fix.** It dismisses if all connected workers belong to the fork that asks.

**Test.** `test_second_fork_of_a_task_queue_gives_up_an_idle_clone`, seen to fail without the fix.
