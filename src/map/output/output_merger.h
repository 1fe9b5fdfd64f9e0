#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"

namespace flockfork {

// Joins the outputs of consecutive tasks into one output with one header. Not thread-safe.
class OutputMerger {
 public:
  using Writer = std::function<absl::Status(std::string_view)>;

  // The header is the first `header_line_count` lines. By default it is the leading SAM header
  // lines, if there are any, and BAM, CRAM, SAI and gzip output is refused.
  OutputMerger(Writer write, std::optional<uint64_t> header_line_count)
      : write_(std::move(write)), header_line_count_(header_line_count) {}

  // Call it first, with what the program wrote before the fork. Every task's output continues that
  // text, possibly in the middle of a line.
  absl::Status AppendParentOutput(std::string_view text);

  absl::Status AppendTaskOutput(std::string_view text);

 private:
  absl::Status CheckFormat(std::string_view output_start) const;
  bool IsHeaderLine(std::string_view line_start, uint64_t line_index) const;

  Writer write_;
  std::optional<uint64_t> header_line_count_;
  uint64_t parent_line_count_ = 0;
  std::string parent_partial_line_;
  bool is_first_task_ = true;
};

}  // namespace flockfork
