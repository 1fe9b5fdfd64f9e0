#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <vector>

#include "files/answer_table.h"
#include "files/file_lookup.h"
#include "files/view/read_history.h"

namespace flockfork {

bool CanPrefetchFile(const FileNode& file);

// Predicts the queries that follow a read or a listing. Does no I/O. Not thread-safe.
class FilePrefetchPolicy {
 public:
  using Batch = std::vector<proto::FileQuery>;

  explicit FilePrefetchPolicy(const AnswerTable& answers) : answers_(answers) {}

  // Returns the blocks ahead of a sequential reader, or all of a medium file. With the first small
  // file of a directory, returns the others of its extension.
  std::vector<Batch> RecordRead(const FileNode& file, uint64_t block_index);
  // For the compiled __init__ module of a Python package, returns those of its subpackages.
  std::vector<BlockName> SelectSubpackages(const FileNode& file) const;
  // Returns the indexes of the subdirectories, if they are few.
  std::vector<Batch> RecordListing(const proto::FileAnswer& listing);

 private:
  struct Scan {
    uint64_t first_index = 0;
    uint64_t last_index = 0;
    uint64_t prefetch_end = 0;
  };

  const proto::FileAnswer* FindIndex(const std::string& path) const;
  std::vector<Batch> SelectSiblings(const FileNode& file);

  const AnswerTable& answers_;
  absl::flat_hash_map<const proto::FileAttributes*, Scan> scans_;
  absl::flat_hash_set<std::string> prefetched_patterns_;
};

}  // namespace flockfork
