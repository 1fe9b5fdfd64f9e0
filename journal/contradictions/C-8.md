# C-8: no second start with `max_attempts` 1

The statement cannot hold beside two other promises of 0.4.0. One execution shows that for each.

| Execution | Promise that requires a second start |
|---|---|
| A fork has one clone, `max_attempts` 1 and two tasks. The first crashes | "Without a fault, crashing tasks never use up the clones". The list is constant, so only ID 1 can run the second task |
| An elastic fork with `max_attempts` 1 loses a clone's host | "The loss of a host does not count against `max_attempts`, and its clone waits for another host" |

So one side had to give way. Keeping the general statement would fail `map --max-attempts 1` at the loss of its only host, which a third promise
forbids. Giving the replacement a new ID would keep its words, but run the same code from the fork instant a second time, which is all that a
user of `max_attempts` 1 wants to exclude. Both cases need a program that uses tasks, whose runs can repeat even without a fault. For every other program
the statement holds. The header and `docs/guarantees.md` name the two cases.
