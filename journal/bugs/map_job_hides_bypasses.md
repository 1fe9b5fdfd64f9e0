# Two forks starved after jobs of `map` were exempted from rule 2

Rule 2 of [the queue](../../docs/queue.md#order) counts the clones that bypass each user's oldest fork. Preemption exempted jobs of `map`
from it, which had two unintended effects. Both were found by reading, and shown in the simulated pool of `queue_policy_test.cc`.

| Fork | Cause | Fix |
|---|---|---|
| One of a fixed size, behind an older `low` job of its user, during a stream of `high` jobs | The `low` job took the count, and never started | Forks count separately by preemptibility and priority |
| A job with a cold image, during a stream of its user's jobs with a warm one | The search for a warm fork stopped only at an overdue fork, which no job of `map` is | It stops at the bypass count |

Neither fork started within 100 steps.
