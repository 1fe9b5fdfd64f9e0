// The lines with which the output of every task starts. The merged output has one copy of them.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/status.h"

namespace flockfork {

// Returns the first `line_count` lines of `text`, or by default its leading SAM header lines.
std::string_view FindHeader(std::string_view text, std::optional<uint64_t> line_count = {});

// Likewise for the output of a task, which continues the parent's unfinished line. Only the first
// kLineStartBytes of `line_start`, the text of that line, matter.
inline constexpr size_t kLineStartBytes = 4;
std::string_view FindTaskHeader(std::string_view text, std::string_view line_start,
                                std::optional<uint64_t> line_count);

// Fails if the records that follow `header` would lose or change their meaning under
// `output_header`. BAM records refer to a reference by its index, so for them
// `needs_reference_order` is true. Of other lines than @SQ and @RG, which can hold times, only the
// count is compared. CRAM records also refer to a read group by its index.
absl::Status CheckTaskHeader(absl::string_view output_header, absl::string_view header,
                             bool needs_reference_order = false,
                             bool needs_read_group_order = false);

}  // namespace flockfork
