// What happens to work while the process cannot create a thread.
#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

namespace flockfork {

// For work that can be refused. Calls `start`, which constructs one std::thread, std::jthread or
// std::async call. Returns ResourceExhausted if that fails, or while RetryThreadCreation waits:
// work in progress gets the next thread, because only its end frees others.
absl::Status TryStartThread(absl::FunctionRef<void()> start);

// Repeats `create`, a call of pthread_create(3), until its result is not EAGAIN. Calls it only once
// inside TryStartThread.
int RetryThreadCreation(absl::FunctionRef<int()> create);

}  // namespace flockfork
