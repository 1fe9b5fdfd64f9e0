// Selects the mergers for the files that a command writes. journal/map-mergers.md has the design.
#pragma once

#include <filesystem>
#include <map>
#include <memory>

#include "map/mergers/file_merger.h"
#include "map/mergers/read_extractor.h"

namespace flockfork {

struct MergePlan {
  std::vector<std::string> command;  // To be run instead of the user's command.
  // Replacements that turn `command` back into the user's command in a SAM header.
  std::map<std::string, std::string> header_replacements;
  std::map<std::filesystem::path, std::shared_ptr<FileMerger>> file_mergers;  // By destination.
  std::shared_ptr<FileMerger> log_merger;  // For standard error. Can be null.
  ReadExtractor read_extractor;
  bool collects_files = false;  // --collect-directory receives the files that have no merger.
};

// The plan has no mergers unless command[0] is STAR, kraken2, bowtie2 or hisat2. Fails for options
// whose output cannot be merged, unless `collects_files` is true.
absl::StatusOr<MergePlan> CreateMergePlan(std::vector<std::string> command, bool collects_files);

}  // namespace flockfork
