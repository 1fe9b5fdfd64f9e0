#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/status.h"

namespace flockfork {

// Checks that an output has the binary format that the extension of its name stands for.
class OutputFormatCheck {
 public:
  OutputFormatCheck() = default;  // Accepts every output.

  // Fails if no merged output can have the format of `path`. `is_encoded` says whether the output
  // is encoded as BAM, CRAM or BGZF.
  static absl::StatusOr<OutputFormatCheck> Create(const std::filesystem::path& path,
                                                  bool is_encoded);

  // Takes the output in pieces of any size.
  absl::Status CheckText(std::string_view text);
  absl::Status CheckEnd() const;

 private:
  std::string_view unmatched_magic_;
  absl::Status mismatch_error_;
};

}  // namespace flockfork
