# C-9: further causes of a failed attempt

Two causes cannot be removed, because other promises require them.

**Another clone's growth.** `docs/resources.md` gives a clone without a statement what the others leave, "but at least an equal share". Let A use 70% of
a host, and B then grow to its 50%. Clones have no swap space, so A's pages are freed only by its end. Either A fails, or B is denied its
share, by failing or by waiting for an A that may wait for B. A fixed limit of `memory_limit_mib / max_clone_count` avoids the conflict, but fails A at a quarter
of an idle host, against the first half of the promise. What can hold does: a clone within its share or its statement never fails for another.

**The end of an allocation.** `docs/slurm.md` promises that it fails running clones. That is the setting's purpose, and a kill by the operator's rule.

The limits of paging are bugs, and stay among the README's known issues.
