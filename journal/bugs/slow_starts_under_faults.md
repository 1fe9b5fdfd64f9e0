# Starts that take over 5 s, and memory that placement does not see

**Found by** a model that read the journal. These were listed as known issues; none changes an answer or breaks a
promise, and no code was changed.

**Starts over 5 s.** No system starts a clone in bounded time on hosts that are paused, cut off or without CPU time.
`ff_fork` then fails at `timeout_ms` without running a clone. Jobs and restarts retry with longer timeouts; see
`repeated_faults_fail_job`.

**Cache eviction.** A reservation waits for the eviction that frees its memory, and so do concurrent ones on that host.
Admitting first would let clones exceed `memory_limit_mib`. A spare replaces a slow host.

**Grants on hosts with standbys.** The host refuses, and the fork keeps its age and is granted again. Several standbys
take at most half of a host.

**Several daemons on one machine.** Each admits up to its own `memory_limit_mib`, less what others have made resident.
Dividing the default by the number of local hosts would refuse ordinary jobs on a local pool of 64. `docs/local-pool.md`
names the setting.
