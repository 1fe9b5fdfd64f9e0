# Audit against the dependencies

A model that had not written the code read it against what it relies on. The tests ran on Linux 7.3,
etcd 3.4.23, gRPC 1.51.1 and OpenSSL 3.0. No source of that kernel was available, so kernel findings
were confirmed by a test where the table says so.

## Fixed

| Rule of the dependency | Effect | Fix | Evidence |
|---|---|---|---|
| A detached thread can execute a set-user-ID program | The calling thread ran while the daemon read its descriptors and mappings as root, so those of such a program could enter a clone | It stays stopped until they are read | `GuestStaysStoppedWhileItsFilesAndMappingsAreRead` failed before. No exploit was written |
| Root can trace any process | The Landlock check set a guest-chosen instruction pointer in a process whose owner it had checked only earlier | Owner and `no_new_privs` are checked on the stopped process | From reading. `LandlockCheckInjectsNoCallIntoAProcessOfAnotherUser` tests the guard |
| A PID is reused once its process is reaped | Until a member's exit was recorded, another user's process with its PID acted as that member | The parent's pidfd, or the clone's PID namespace, must match too | `reused_pid` received the parent's message before. The clone's case has no test |
| `FUTEX_LOCK_PI` faults without `FAULT_FLAG_ALLOW_RETRY`, which userfaultfd fails | A thread that waited for a priority-inheriting mutex got `EFAULT` in the clone, and glibc aborted | The futex's page is fetched before the thread runs | `unfetched_mutexes` failed before |
| userfaultfd ignores an exiting task | A robust mutex on an unfetched page stayed locked after its owner's exit | The robust list's pages are fetched likewise | The same program without priority inheritance failed before |
| Another pager's missing pages look untouched in the page map | They were recorded as zeros | A registered mapping is refused, except in a clone | `refused_state external_pager` forked before |
| etcd refuses a request above 1.5 MiB | A fork of 100 clones with 99 earlier attempts each could not be killed | Batches end at 1 MiB | `KillSplitsRecordsThatExceedTheRequestSizeLimit` failed before |
| `MADV_DONTFORK` raises no event | A child that grew a mapping into such a hole would read the image's bytes | The child forgets those ranges | From reading |
| IPsec-MB aligns `gcm_key_data` only if `LINUX` is defined | The key schedule was 16-byte aligned only by the layout of `make_shared` | The macro is defined | From reading |

`held_mutexes` had missed both futex bugs, because its mutexes lie in pages that every clone prefetches.

## Open

All are from reading, and none was reproduced.

- A thread that is stopped between its failed compare-and-swap and `FUTEX_LOCK_PI` still gets `EFAULT`
  if the page is unfetched. The attempt aborts, and it reads no wrong data.
- An external pager without `UFFD_FEATURE_EVENT_FORK` leaves no flag in the snapshot, and the guest's
  own `smaps` would add 40 ms per GiB to every pause. After the pause, the capture reads the last
  untouched page of each mapping through the guest's `/proc/PID/mem`, which fails on a registered one,
  and then repeats with `smaps`. Another thread can fill that page first, and clones are not checked.
- Shared memory that is paged as private memory is locked with `MLOCK_ONFAULT`, because
  `MADV_DONTNEED` would return it to the fork instant. Fetching it eagerly would have limited it to
  1 GiB. A clone's children and nested clones lack the lock.
- A snapshot must have the guest's IDs and program, and no more capabilities. The guest itself is
  identified by its IDs, so a program of the same user with file capabilities, or one that is not
  dumpable, passes for a guest if it can be made to speak the agent's protocol.
- The capture's `process_vm_readv` has no deadline, so a guest whose memory lies on its own FUSE
  file system can block one thread of the daemon.

## Checked without a finding

| Area | Source | What agrees |
|---|---|---|
| userfaultfd events | `fs/userfaultfd.c` of Linux 5.x | The order of reading and completing events, `mmap_changing`, the last close, a killed forking thread |
| UDP segmentation | `udp_send_skb` in several kernel versions | 64 segments; the fallback covers `EINVAL`, `EIO` and the newer `EMSGSIZE` |
| etcd wire format | `rpc.proto` and `kv.proto` of v3.4.23 | Every field number and enumerator in `proto/etcd.proto` |
| etcd transactions | `v3rpc/key.go`, `rpctypes/error.go` | At most 128 comparisons and 128 operations; the codes that `IsPermanent` tests |
| etcd leases | `v3_server.go`, `server.go` | 3 s is above the minimum of 2 s; the renewal of an expired lease |
| etcd watches | `watchable_store.go` | A compacted watch is removed, and the client then reads a new snapshot |
| gRPC deadlines | `doc/statuscodes.md` | Every unary call has a deadline, and every stream a timeout or a probe; a message is taken as undelivered only on codes that imply it |
| Interposed symbols | `ssl_transport_security.cc` and the users of `gpr_cpu_*` in v1.51.1 | gRPC frees each decoded key and certificate once; the CPU index stays below the count |

## Second reading

The first reading checked the rows below from memory. A second model, which had not written the code
either, repeated them with the sources open: Debian's Linux 6.12.124, `include/linux/rseq_entry.h` of
the rewritten rseq code (commit 05b44aef709c), signal(7) of man-pages 6.03, and IPsec-MB 1.3.

| Area | Source | What agrees |
|---|---|---|
| `clone3` | `copy_clone_args_from_user`, `clone3_args_valid`, `alloc_pid` | One `set_tid` entry names the innermost namespace; init exists first; threads have no exit signal and are created before privileges are dropped |
| ptrace | `kernel/ptrace.c`, `syscall_get_nr` | Any stop cancels an interrupt; a detach wakes the thread through the signal path, which restarts its call; `PTRACE_GETSIGMASK` gives the saved mask inside `ppoll` and `sigsuspend`; a call's number is the low half of `orig_rax` |
| Restarted calls | `fs/select.c`, `fs/eventpoll.c`, `hrtimer_nanosleep`, signal(7) | Which calls use a restart block, and which fail with `EINTR` after a stop |
| rseq | `kernel/rseq.c`, `rseq_update_user_cs` | The test for "inside the sequence"; registration with the recorded length and signature. The rewritten code looks at a sequence only after an interrupt from user mode, so the daemon's own abort is necessary there too |
| `UFFDIO_COPY`, `UFFDIO_CONTINUE` | `fs/userfaultfd.c` | `EAGAIN` precedes `ESRCH`; a partial copy fails with `EAGAIN` and reports its length |
| UDP segmentation | `udp_send_skb` | 64 segments are within the limit of 128; the three errors that the fallback covers |
| Multicast | `net/ipv4/igmp.c` | The membership limit is per socket, and each group has its own |
| AES-GCM | `intel-ipsec-mb.h`, `gcm_vaes_avx512.inc` | The entry point takes a 12-byte nonce. Each key is derived from a random 96-bit sender ID and has one counter; control messages change the key before it wraps, and a stream aborts |

| Mismatch, all from reading | Effect | Outcome |
|---|---|---|
| `init_mb_mgr_auto` reports a CPU without AES-NI only through `imb_get_errno` | The first fork would call a null pointer | The daemon refuses to start |
| `io_getevents` fails with `EINTR` after a stop, which signal(7) omits | A parent's thread saw the error | It is restarted |
| Sending a stop signal discards every pending `SIGCONT`, and the restorer stops itself with `SIGSTOP` | A blocked, pending `SIGCONT` does not reach a clone | Documented |
| The multicast TTL is 1 by default | Multicast crosses no router | Documented |
| etcd refuses writes and new leases above 2 GiB (`etcdserver/quota.go`) | Uncollected forks accumulate without a limit | Documented |

None gives wrong data. etcd's limits of 128 operations and 1.5 MiB agree with `etcd --help`, and
every unary gRPC call still has a deadline. Capabilities and securebits remain checked from memory.

Not read: the transport's state machines, the coordinator's takeover, XSAVE and vDSO handling, libfuse,
`src/map` and the guest library. Nothing ran on the minimum kernel.

## Third reading: shared pages, file marks and the output check

A model that had not written the code read what was added after commit baad8ec. Nothing was run. The
kernel files were stored copies of recent but unidentified versions, and the manual pages are 6.03.

| Area | Source | What agrees |
|---|---|---|
| Pages in a socket | `unix_stream_sendmsg`, `unix_stream_read_generic` | Spliced pages count against the send buffer; a peek starts at `SO_PEEK_OFF`, spans buffers and consumes nothing, also after the sender's close |
| Cache reads | Both callers of `PageCache::Handle::Read` | `VerifiedBatch` and `BlockPipeline` compute the digest of a private copy, and install or send that copy |
| The file mark | `dup_userfaultfd`, `mremap_userfaultfd_prep`, `is_mergeable_vma` | The mode survives `fork` and `mremap` because both events are enabled; mappings whose flags differ do not merge |
| Its probe | `mwriteprotect_range` | An outstanding event gives `EAGAIN` before a missing mark gives `ENOENT` |
| The stop after `mremap` | `userfaultfd_event_wait_completion`, `lib/syscall.c`, ptrace(2) | The wait for an event is killable only, so an interrupt does not end it. The `wchan` test is necessary: a thread that left the call could lose a signal at the detach |
| Tombstones | `checkTxnRequest` of etcd 3.4.23 | Deletions go in transactions of 128; the tombstone lies outside the deleted prefix |
| Forwarded calls | `gpr_time_to_millis`, `server_context.h`, `sync_stream.h` of gRPC 1.51.1 | An infinite deadline saturates; `IsCancelled` is safe in a synchronous handler; `WriteLast` is sent when the handler returns |

| Mismatch | Source | Effect |
|---|---|---|
| `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` protects a call only once the daemon has received it | The patches that added and corrected `should_sleep_killable`; seccomp_unotify(2) | Under the output check, a handler without `SA_RESTART` can make `open`, `mkdir`, `rename` or `link` fail with `EINTR`. The call has had no effect |
| A thread can have only one filter with a listener | seccomp(2) | `ff_forbid_file_output` fails with `EBUSY` if the daemon runs under such a filter, and so does a program in a clone that installs its own |

Neither gives wrong data. Checked from memory only: that `vmsplice` takes references without
pinning or writing, splicing into a socket before Linux 6.5, the mark after a split and after a second
registration on Linux 6.1, the order of a ptrace trap and a pending signal, `TSYNC_ESRCH` with a
listener, and the errors of `SECCOMP_IOCTL_NOTIF_ADDFD`, `ID_VALID` and `CONTINUE`.
