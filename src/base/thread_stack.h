#pragma once

#include <pthread.h>

#include <cstddef>

namespace flockfork {

// By default each thread reserves RLIMIT_STACK bytes. A scheduler can set that to a gigabyte, so
// that a few threads exhaust RLIMIT_AS. Executed programs keep their default.
inline void SetDefaultThreadStackSize() {
  constexpr size_t kThreadStackBytes = 8 << 20;
  pthread_attr_t attributes;
  if (pthread_getattr_default_np(&attributes) != 0) return;
  pthread_attr_setstacksize(&attributes, kThreadStackBytes);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

}  // namespace flockfork
