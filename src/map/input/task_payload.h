// The self-contained form in which a task's records travel to a worker.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace flockfork {

// The payload is the concatenation of `parts`, which `owners` keep alive.
struct TaskPayload {
  std::vector<std::string_view> parts;
  std::vector<std::shared_ptr<const void>> owners;

  std::string JoinParts() const;
};

// Returns a payload that decodes to `texts`, one text of whole records for each input.
TaskPayload EncodeTextPayload(std::span<const std::string> texts);

// Returns the normalized text of each input. Thread-safe.
absl::StatusOr<std::vector<std::string>> DecodeTaskPayload(std::string_view payload);

}  // namespace flockfork
