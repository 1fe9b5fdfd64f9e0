#pragma once

#include <memory>
#include <span>

#include "base/status.h"
#include "base/unique_fd.h"
#include "process/range_set.h"

namespace flockfork {

// The memory of a killed snapshot process, in the daemon. Immutable.
class SnapshotCopy {
 public:
  // Copies the readable parts of `ranges` from `memory_fd`, a file /proc/PID/mem. Fails if all
  // copies together would exceed half of the available memory. Can block on a file server.
  static absl::StatusOr<std::shared_ptr<SnapshotCopy>> Create(int memory_fd,
                                                              const RangeSet& ranges);
  ~SnapshotCopy();

  // Returns false unless the copy has all the bytes.
  bool ReadBytes(uint64_t address, std::span<std::byte> destination) const;

 private:
  SnapshotCopy() = default;

  UniqueFd file_;  // Sparse. Offsets are guest addresses.
  RangeSet ranges_;
  uint64_t reserved_bytes_ = 0;
};

}  // namespace flockfork
