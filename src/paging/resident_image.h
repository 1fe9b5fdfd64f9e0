#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>

namespace flockfork {

// Describes one image that a host holds.
struct ResidentImage {
  uid_t owner_uid = 0;
  uint64_t affinity_key = 0;
  std::string image_id;
  uint64_t resident_bytes = 0;  // The data pages of memory that the host has.
  uint64_t total_bytes = 0;     // All data pages of memory.
  bool is_complete = false;     // No page of memory is missing. Pages of served files can be.
  bool is_in_use = false;       // Its generation is open, so it cannot be evicted.
};

}  // namespace flockfork
