# Suspected leaks

A model that had written none of the code collected these from the journal and the manual. The question for each was whether, under default settings, somebody
gets data or rights that they could not have without Flockfork. The verdicts on unchanged entries are by reading.

| Suspect | Verdict |
|---|---|
| A 32-bit hash gives a container access to a fork | [Fixed](bugs/container_uses_parents_outside.md): the hash is deleted |
| Secrets of URLs escape their redaction | [Fixed](bugs/url_secrets_escape_by_further_routes.md), on nine further routes |
| The clones of a routed container use their host's network | No leak. It needs `CAP_SYS_ADMIN` in the daemon's own user namespace, with which a process can enter any network namespace and mount any disk. A rootless container, and Docker's default, get an empty network. Without the exemption, a root parent under `ip netns exec` would lose its network in every clone |
| A handle stays valid after a change of user | No leak. Only the process that forked can use it, and that process already has all the memory that its clones got. A child gets `EPERM`, and a new fork has the new user. It is a pipe to a `fork(2)` child that was made before `setuid`, which is how programs separate privileges; a check of the user would break that |
| Credentials and a stored image's environment stay on replicas' disks | No leak. `data_directory` has mode 0700, and root on any host can already read the processes that use them. Credentials are deleted when the job is final, and a host that returns deletes those without a record. Nobody can delete from a disk that is down. Encryption would only move the secret into etcd, whose backups keep it longer. An image is the program's memory, so it has its environment |
| Any host's key is root on the pool, and cannot be revoked | Needs root on a host, which runs every user's clones. Revocation would be a new feature. Until then, a new authority for all hosts excludes one |
| A detached job's controller runs outside the clones' limits | No leak: it has its submitter's rights. It can use as much memory as an attached `map`, which is not limited either. `docs/resources.md` now says so |
| Clones have no limits without a delegated cgroup | No leak. The shipped unit delegates, and `doctor` reports any other start. Root can leave any cgroup. Limits on parents and bandwidth would be new features |
| Users can run clones outside their Slurm allocation | No leak: a clone has its user's rights. It is the site's policy, which `require_allocation` sets. Binding a clone to one job would be a new feature |
| Before Linux 6.10, a 32-bit system call unmaps the reference ring | No leak. A clone must do that to itself on purpose, and then reads zeros in its own memory, never another's bytes |
