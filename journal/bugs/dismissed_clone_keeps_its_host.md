# A dismissed clone of a parent's own queue is not ended

**Found by** testers (models), areas `history` and `core`.

**Symptom.** Such a clone kept its host beyond the 2 s of `docs/tasks.md`, and a queued fork waited.

**Decision.** The sentence was meant for standalone queues, whose clones end with the queue, and now says so. Any other
clone may go on after its last claim, for example to commit a summary of its tasks, and cannot tell a dismissal from the
end of the tasks. Ending it would lose that result, against the rule that busy clones are never preempted.
