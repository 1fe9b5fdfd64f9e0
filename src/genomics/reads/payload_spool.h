#pragma once

#include "base/unique_fd.h"
#include "genomics/lanes/file_origin.h"
#include "genomics/reads/task_payload.h"

namespace flockfork {

struct StoredExtent {
  RangeReader read_range;
  uint64_t offset = 0;
  uint64_t size = 0;
};

using StoredPayload = std::vector<StoredExtent>;

// Keeps payloads outside memory. A part with a FileOrigin stays in its file, and any other is
// copied to an unlinked one. Not thread-safe.
class PayloadSpool {
 public:
  // The result is valid as long as this object and the readers of the parts' origins.
  absl::StatusOr<StoredPayload> StorePayload(const TaskPayload& payload);

  uint64_t GetFileBytes() const { return file_bytes_; }

 private:
  absl::StatusOr<StoredExtent> AppendToFile(std::string_view bytes);

  UniqueFd file_;
  uint64_t file_bytes_ = 0;
};

// Like PayloadSpool::StorePayload, but a part without a FileOrigin stays in memory.
StoredPayload RetainPayload(const TaskPayload& payload);

uint64_t CountStoredBytes(const StoredPayload& payload);

absl::StatusOr<std::string> LoadPayload(const StoredPayload& payload);

}  // namespace flockfork
