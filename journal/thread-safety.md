# Checking the locks

The daemon had about 50 mutexes. Comments said what each guards, and no test ran under ThreadSanitizer.

## The mutex type

| Option | Outcome |
|---|---|
| `std::mutex` | libstdc++ has no annotations, so Clang's analysis cannot see it |
| `absl::Mutex` | Chosen. It has annotations and shared locks. Debian's build detects deadlocks under a global lock, which the daemon and the command turn off |
| `absl::Mutex` in the shim | Not built. Its process-wide state would be shared with the guest's own Abseil, and a child of `fork(2)` could inherit it locked. `GuestMutex` annotates a `pthread_mutex_t` |

Abseil's timed waits use the wall clock. `std::condition_variable_any` notifies under a second mutex that
the woken thread needs, which `WorkerPool` and `EventLoop` are written to avoid. `ConditionVariable` is
therefore a futex on a counter. The two were not timed against each other.

The two recursive mutexes became `CancelableCallback`, and the barrier's timed mutex a flag with a
condition variable. The analysis found no missing lock outside factory functions, whose objects are not
yet shared.

## ThreadSanitizer with uninstrumented libraries

Debian's Abseil, gRPC and OpenSSL are not instrumented, and building them would not fit the test
script's time limit.

| Problem | Solution |
|---|---|
| `absl::Mutex` is invisible | The linker wraps its methods with ThreadSanitizer's annotations, for calls from Flockfork's objects only. Interposing them for gRPC too was not built: its internal locks would order nearly all threads and hide races |
| `ReleasableMutexLock::Release` was assumed to be inline, and gave a double-lock report | Wrapped too |
| Thousands of reports in `memcpy` and `free`, called by OpenSSL and Abseil for gRPC | `called_from_lib` for each library. gRPC's three alone were not enough. A happens-before annotation cannot replace them, because the releasing side is inside the library |
| gRPC's inline code reads an error text that libstdc++ wrote for gRPC | A `race:` suppression needs a symbolizer in each daemon, and the promise check reports that process as a leak. One template instance is left uninstrumented instead |
| Daemons died in a failed check of ThreadSanitizer, while it reported a race on closing a restored file | `ServedFileSystem` has a thread with its own descriptor table, and ThreadSanitizer assumes one table. Ignoring libfuse's calls ended it |
| The `clone` interceptor treats `CLONE_VM` as a fork | Bypassed by a wrapper |
| The test clones' image lay outside the addresses that ThreadSanitizer allows | Moved to `0x5510'0000'0000` |

One real race was found: a participant's thread destroyed its `ForkParticipant`, which releases an
allocation, after `~ForkTable` had returned and `Admission` was gone. There was no lock-order inversion.

## Planted races

| Removed lock | clang-tidy | `test_two_threads_fork_at_once` under ThreadSanitizer |
|---|---|---|
| `PendingFaults::Add` | Error | No report. A poor choice: `AddressSpace`'s mutex also orders `Add` and `Complete` |
| `ChannelPool::GetChannel` | Not run | The test passes, and `run.sh` fails with reports in that function |

Not covered: code inside guests, which only the static analysis sees, and races that lie wholly in the
ignored libraries' calls.
