# Job files

## The problem

A task's output lived in its clone, and travelled through the task queue to the submitting host. A sorted run must stay on its host, and outlive
the clone, a restart of the daemon and the controller. Clones must also read an input that only the submitting host has.

## Decisions

Only the chosen option of each row was built, so there are no numbers for the others. [output-parts.md](output-parts.md) has the data path that uses these files.

| Question | Choice | Rejected |
|---|---|---|
| Where | Files in each daemon's data directory, under the user and a random token of the job | Results: two replicas, two `fsync` calls and an etcd transaction for data that a task can compute again. The clone's own files: they end with it |
| Durability | None. A reader checks a digest, and a loss repeats the task | Replicas: every byte would cross the network once more, also in the jobs without a fault |
| Who writes | The task, to a descriptor from its daemon | Writes through the daemon: one more copy |
| Who reads | Any process with the user and the token, through its own daemon, in requests of up to 4 MiB with many extents | A connection between workers: they have no certificate, and a merge reads a small extent of every run |
| Deletion | The controller deletes the files, and renews them while it lives. A host deletes them 60 s after the last renewal | A list in etcd: a write for each file, and no deletion without a quorum |
| The submitting host's inputs | The same reads, of a descriptor that `map` has published to its daemon | A second protocol |

## Costs

- A lost host's finished tasks run again.
- The file of a redundant run has no owner, and stays until the job ends.
- A reader cannot tell a restarting daemon from a lost host, so it waits for its whole timeout on either.
