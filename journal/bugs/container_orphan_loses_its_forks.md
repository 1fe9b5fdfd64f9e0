# Open: a container's background process loses its forks

Found by a model that read the code, and reproduced by a developer (a model).

**Symptom.** In a container without a PID namespace, the first process exits while a script continues. `forks` then omits that script's earlier forks, and `wait` is refused.
A running `map` still succeeded. With a restart of its daemon in addition, it failed with the same refusal instead of forking again.

**Cause.** A container's ID is its [oldest living ancestor](container_reads_other_forks_of_its_user.md), which changes at that exit.

**No fix was built.** These were considered, from reading the code:

| Option | Obstacle |
|---|---|
| The inode numbers of the namespaces, with or without the session ID | Linux reuses them, so the next container of the same shell would get the earlier one's forks |
| The unique ID of the mount namespace | Linux 6.1 has none. Two containers that have only user namespaces of their own would share it |
| The daemon remembers each caller's ID | It does not know the processes that have not called yet, and forgets at its restart |

**Test.** The script of this name is an expected failure.
