#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "proto/map_output.pb.h"

namespace flockfork {

// If `body` starts with lines with @, of which a later one is a SAM header line, returns them up to
// the tab after that one's tag. No FASTQ record has such a second line. Otherwise returns nothing.
inline constexpr size_t kMaxHeaderStartBytes = 64 << 10;
std::string_view FindLateHeaderStart(std::string_view body);

// Joins the outputs of consecutive tasks into one output with one header. Not thread-safe.
class OutputMerger {
 public:
  using Writer = std::function<absl::Status(std::string_view)>;

  // The header is the first `header_line_count` lines. By default it is the leading SAM header
  // lines, if there are any, and BAM, CRAM, SAI and gzip output is refused.
  OutputMerger(Writer write, std::optional<uint64_t> header_line_count)
      : write_(std::move(write)), header_line_count_(header_line_count) {}

  // Call it first, with what the program wrote before the fork. Every task's output continues that
  // text, possibly in the middle of a line, but only the start of a compressed stream is repeated.
  absl::Status AppendParentOutput(std::string_view text);

  // The header is that of the first task with any output. Fails if a later one disagrees with it.
  absl::Status AppendTaskOutput(std::string_view text);

  // Returns the prefix of a task's `text` that belongs to the header.
  std::string_view FindTaskHeader(std::string_view text) const;
  // Returns what a worker needs to find that prefix.
  proto::AlignRequest DescribeTaskHeader() const;

 private:
  absl::Status CheckFormat(std::string_view output_start) const;

  Writer write_;
  std::optional<uint64_t> header_line_count_;  // Without the parent's complete lines.
  std::string binary_prefix_;
  std::string parent_partial_line_;
  std::optional<std::string> output_header_;  // From parent_partial_line_ on.
};

}  // namespace flockfork
