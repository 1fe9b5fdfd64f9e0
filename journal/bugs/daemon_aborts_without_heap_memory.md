# Calls failed at the descriptor limit, and a failed allocation aborted the daemon

**Found by** a model that read the code.

**Symptom.** A join failed after 5 s at the limit. A message of 16 MiB ended a daemon under `RLIMIT_DATA`.

**Cause.** The daemon gave up identifying the caller, and nothing handles `std::bad_alloc`.

**Fix.** The daemon tells the library to repeat a call that it has not read. `operator new` waits up to 10 s for memory.
For commits, see `commit_fails_at_descriptor_limit.md`.

**Test.** `test_join_waits_for_a_descriptor` and `test_allocation_waits_for_memory`. Seen to fail on the old code.

**Open.** A longer shortage still aborts, as does any failed allocation of gRPC. Waiting forever would leave a daemon
that holds its lease and serves nothing, which is worse than a restart. The code is not exception-safe, so catching the
exception could leave wrong state. `tests/known_bugs` has the script.

**Second attempt.** Messages and task payloads now check first, with an `mmap` that is undone at once. A large message
waits up to 10 s for six times its size, and then gives `-ENOMEM`; its recipient's host makes it wait. Mailboxes and task payloads go to files
while under 128 MiB remain. `test_message_without_heap_space_fails_alone` was the script's case, which failed on the old code.
Still open: every other allocation, such as a capture's list of mappings, which the script now uses. Checks cannot cover them all,
because gRPC aborts at its first failure and has no hook.
