// What a clone's library can learn about its own mappings. Allocates no memory.
#pragma once

#include "base/page.h"

namespace flockfork {

struct MappingPart {
  static constexpr size_t kMaxLineBytes = 160;

  AddressRange range;
  int protection = 0;
  bool is_shared = false;
  bool maps_image = false;
  bool maps_inherited_object = false;  // The clone's copy of shared memory.
  char flags[kMaxLineBytes] = {};      // The line "VmFlags" of smaps.
};

// Finds the part of `range` in the first mapping that overlaps it. `reads_flags` makes the kernel
// walk the page tables.
bool FindMappingPart(AddressRange range, bool reads_flags, MappingPart& part);

// Gives the memory at `address` the advice in `part.flags`.
void CopyAdvice(const MappingPart& part, uint64_t address);

// Whether `range`, which lies within one mapping, is inherited memory for which the parent had
// mapped a file. Returns true if that is unknown.
bool MayStandForFileMapping(AddressRange range);

// While it exists, MayStandForFileMapping opens no userfaultfd, which a capture would refuse. At
// most one may exist.
class ScopedProbeExclusion {
 public:
  ScopedProbeExclusion();
  ScopedProbeExclusion(const ScopedProbeExclusion&) = delete;
  ~ScopedProbeExclusion();
};

}  // namespace flockfork
