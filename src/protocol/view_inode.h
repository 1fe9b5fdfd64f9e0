#pragma once

#include <cstdint>

namespace flockfork {

// A served file keeps these low bits of its inode number. The others tell the parent's file systems
// apart, because all served files have one device number.
inline constexpr int kViewInodeBits = 48;

// Returns a value that is equal for a file of the parent and the same file in a clone.
inline uint64_t GetComparableInode(uint64_t inode) {
  return inode & ((uint64_t{1} << kViewInodeBits) - 1);
}

}  // namespace flockfork
