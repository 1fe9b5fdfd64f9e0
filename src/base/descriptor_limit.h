#pragma once

#include <sys/resource.h>

namespace flockfork {

// Raises the soft RLIMIT_NOFILE to the hard one, and returns it.
inline rlim_t RaiseDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

}  // namespace flockfork
