// A clone's large shared memory is a file in which each hole is an unfetched page. Before
// Linux 6.4, collapsing it into huge pages fills the holes with zeros even if userfaultfd covers
// them. That needs an address that equals the file offset modulo 2 MiB. See
// journal/debian-kernel.md.
#pragma once

#include <sys/utsname.h>

#include <cstring>

#include "base/page.h"

namespace flockfork {

// Returns an offset that rules out huge pages at `address`, and at any 2 MiB-aligned address.
inline uint64_t GetPagedSharedFileOffset(uint64_t address) {
  return (address % kHugePageSize == kPageSize ? 2 : 1) * kPageSize;
}

inline bool CanCollapseFillRegisteredHoles() {
  utsname system{};
  return uname(&system) != 0 || strverscmp(system.release, "6.4") < 0;
}

}  // namespace flockfork
