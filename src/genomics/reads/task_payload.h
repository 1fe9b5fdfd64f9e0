#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "genomics/compression/shared_bytes.h"

namespace flockfork {

namespace proto {
class TaskInput;
}

// A serialized proto::TaskInput: the concatenation of `parts`, which the `owners` of the same index
// keep alive.
struct TaskPayload {
  std::vector<std::string_view> parts;
  std::vector<std::shared_ptr<const void>> owners;

  void PrependPart(const SharedBytes& part);
  void AppendPart(const SharedBytes& part);
  std::string JoinParts() const;
  uint64_t CountBytes() const {
    uint64_t size_bytes = 0;
    for (const std::string_view part : parts) size_bytes += part.size();
    return size_bytes;
  }
};

// Returns a payload that contains `texts`, one text of whole records for each input.
TaskPayload EncodeTextPayload(std::span<const std::string> texts);

absl::Status ParseTaskPayload(std::string_view payload, proto::TaskInput& task);

}  // namespace flockfork
