# A clone that unmapped its reference ring could read zeros

Found by a model that read the code.

**Symptom.** Before Linux 6.10, a clone that had unmapped the ring read zeros for missing pages after its daemon's
death.

**Cause.** The mapping, which that kernel cannot seal, was the only holder of the ring outside the daemon.

**First fix.** The init process creates the ring, keeps it open, and kills the namespace before it exits. Where `mseal` is
missing, the leader thread also registers the ring, so killing init with the daemon releases nothing while the clone
lives. Only a descendant that has unmapped the ring and outlives the clone, init and the daemon is left, for the instant
before the kernel kills it. A seccomp filter on the address was rejected: programs that the clone starts would inherit
it.

**Test.** `test_reader_that_outlives_its_daemon_stays_blocked[unmapping_clone]`. It failed on the old code under
emulated Linux 6.1.

**The remainder** had a script, `orphan_without_reference_ring_reads_zeros.sh`. It denies `mseal` with a seccomp filter, and
uses ptrace to hold init in the state between closing its files and killing its namespace. The child then reads a zero.
Merely killing init never showed the bug, even with init at the idle priority.

**Attempt.** A build gave init a child that held the ring until the kernel killed the namespace. The orphan stayed blocked
if that child was spared, and read a zero if it was killed too. Whatever kills both the daemon and init, such as a kill of
the service's cgroup, also reaches that child, so the change was dropped.

Every other process can be killed first, and before Linux 6.10 the orphan can drop each of its own references: descriptors,
mappings and registered rings.

**Fix.** Rejecting the filter was a mistake: its inheritance is harmless at an address that programs do not use. Without `mseal`,
the ring and the fork barrier are at 0x10000, and the clones' filter denies `munmap`, `mremap`, `MAP_FIXED`, `SHM_REMAP` and
`MADV_DONTFORK` there. At the lowest address it need not compare lengths. io_uring accepts no address, so the restorer reserves
all higher pages during that `mmap`. The ring's registration with a thread is deleted. A program can still defeat the protection
on purpose, by a 32-bit system call.

**Test.** `test_reference_ring_is_protected_without_mseal`, and `sealed_pages` on each kernel.
