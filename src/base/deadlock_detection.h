#pragma once

#include <absl/synchronization/mutex.h>

namespace flockfork {

// Debian builds Abseil with this debugging aid, which takes a global lock for each acquisition of
// an absl::Mutex. ThreadSanitizer checks the lock order instead.
inline void DisableDeadlockDetection() {
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
}

}  // namespace flockfork
