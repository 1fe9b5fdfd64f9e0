// The self-contained form in which a task's records travel to a worker.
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

// Whole records of one lane, as a range of the text that gzip data inflates to.
struct PayloadSegment {
  std::string gzip_checkpoint;  // Empty if gzip_parts start with a member.
  std::vector<SharedBytes> gzip_parts;
  uint64_t skipped_bytes = 0;
  uint64_t text_bytes = 0;
  uint64_t blank_line_count = 0;  // After the last record: 0 or 1.
};

PayloadSegment CompressSegment(std::string_view text);

TaskPayload EncodeTaskPayload(std::span<const std::vector<PayloadSegment>> segments_by_input);

// Returns a payload that decodes to `texts`, one text of whole records for each input.
TaskPayload EncodeTextPayload(std::span<const std::string> texts);

absl::Status ParseTaskPayload(std::string_view payload, proto::TaskInput& task);

// These return the normalized text of each input. Thread-safe.
absl::StatusOr<std::vector<std::string>> DecodeTaskReads(const proto::TaskInput& task);
absl::StatusOr<std::vector<std::string>> DecodeTaskPayload(std::string_view payload);

}  // namespace flockfork
