#pragma once

#include "storage/destination.h"

namespace flockfork {

// The operations of destination.h on one destination in one kind of storage.
class DestinationStorage {
 public:
  virtual ~DestinationStorage() = default;

  // Returns the part's ETag, if the storage has one.
  virtual absl::StatusOr<std::string> WritePart(uint32_t part_index, uint64_t offset,
                                                std::string_view bytes) const = 0;
  virtual absl::Status CommitParts(std::span<const proto::PartReceipt> parts,
                                   const OutputIndex& index) const = 0;
  virtual absl::Status DeleteParts() const = 0;
  virtual absl::StatusOr<bool> FenceParts() const = 0;
};

}  // namespace flockfork
