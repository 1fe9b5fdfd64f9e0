// The idle thread that becomes the thread group leader of each clone, under a new ID. So getpid(2)
// changes as after fork(2), while the program's threads keep the IDs that their mutexes record. It
// is a POSIX thread, so setuid(3) applies to it. See journal/fork-detection.md.
#pragma once

#include <sys/types.h>

namespace flockfork {

struct LeaderThread {
  pid_t tid = 0;                 // A negative errno value if the thread could not start.
  pid_t* tid_address = nullptr;  // The C library's copy of `tid`, which a clone must update.
  pid_t main_tid = 0;            // The thread that has called main.
};

// Call these from one thread at a time, with all signals blocked.

// Starts the thread, unless this process is a clone and so has it already.
LeaderThread StartLeaderThread();
// In the parent, if StartLeaderThread has succeeded: ends the thread that it has started.
void StopLeaderThread();
// In a clone: keeps the thread until all others have exited.
void RetainLeaderThread();

// In a clone's main thread: gives the leader that thread's capability sets. Async-signal-safe.
void CopyCapabilitiesToLeader();

}  // namespace flockfork
