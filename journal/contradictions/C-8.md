# C-8: no second start with `max_attempts` 1

The statements cannot all hold. If a task's crash, or the loss of an elastic clone's host, ended the clone, then
crashing tasks would use up the clones and a fault of another host would fail a job. Both need the program to use tasks,
whose runs can repeat anyway. The header and `docs/guarantees.md` now name the two cases.
