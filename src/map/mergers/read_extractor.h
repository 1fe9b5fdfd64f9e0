#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/status.h"

namespace flockfork {

// Implements --un, --al, --un-conc and --al-conc, and their -gz forms, instead of the wrapper
// script of bowtie2 or hisat2, which cannot read the output of the tasks.
class ReadExtractor {
 public:
  struct Result {
    std::string sam;
    std::map<std::filesystem::path, std::string> contents_by_path;  // The bytes to append.
  };

  // Replaces those options in `command` with --passthrough. With it, the aligner prints the
  // original read after each SAM record.
  void TakeOptions(std::vector<std::string>& command);

  bool IsEnabled() const { return !files_.empty(); }

  absl::StatusOr<Result> SplitOutput(absl::string_view task_output) const;

 private:
  // Gets the reads whose SAM flags, masked with `flag_mask`, equal `flags`.
  struct ReadFile {
    std::filesystem::path path;
    uint32_t flag_mask = 0;
    uint32_t flags = 0;
    bool is_compressed = false;
  };

  void AddFiles(const std::string& option, const std::filesystem::path& path);

  std::vector<ReadFile> files_;
  bool omits_unaligned_records_ = false;
};

}  // namespace flockfork
