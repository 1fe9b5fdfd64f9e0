// Divides a host's memory among its clones. See journal/clone-cgroups.md.
#pragma once

#include <cstdint>
#include <span>

namespace flockfork {

struct MemoryDemand {
  uint64_t used_bytes = 0;
  bool is_stated = false;  // Admission has reserved the clone's memory, so it never gives way.
};

// Enough for a small program, on a host whose images take nearly all of its memory.
inline constexpr uint64_t kMinMemoryShareBytes = uint64_t{32} << 20;

// Returns the limit of a clone that has stated no memory: what remains of `capacity_bytes` if each
// of `other_clones` keeps what it uses, up to that same limit. So the largest clone gives way
// first.
uint64_t ComputeMemoryShare(uint64_t capacity_bytes, std::span<const MemoryDemand> other_clones);

}  // namespace flockfork
