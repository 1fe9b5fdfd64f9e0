#pragma once

#include <absl/synchronization/mutex.h>

#include <map>
#include <set>
#include <span>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "base/unique_fd.h"
#include "proto/reference.pb.h"
#include "storage/storage_access.h"

namespace flockfork {

using ReferenceSpans = google::protobuf::RepeatedPtrField<proto::ReferenceSpan>;

// Returns a sparse memory file.
absl::StatusOr<UniqueFd> CreateSequenceFile(uint64_t base_count);

// The lookup tables of a ReferenceIndex.
class ReferenceLayout {
 public:
  explicit ReferenceLayout(proto::ReferenceIndex index);
  ReferenceLayout(const ReferenceLayout&) = delete;
  ReferenceLayout& operator=(const ReferenceLayout&) = delete;

  const proto::ReferenceIndex& GetIndex() const { return index_; }
  // Returns the index of the sequence for an @SQ line, or FailedPrecondition.
  absl::StatusOr<size_t> FindSequence(const std::string& name, uint64_t length) const;
  absl::Status MakeMismatchError(const std::string& cause) const;

 private:
  friend class ReferenceCache;

  absl::StatusOr<std::string> ReadBlock(int block_index, const StorageAccess& access) const;

  const proto::ReferenceIndex index_;
  std::unordered_map<std::string_view, size_t> sequence_indexes_;
  // Each ends with the total.
  std::vector<uint64_t> sequence_first_bases_;
  std::vector<uint64_t> block_first_bases_;
  std::vector<uint64_t> block_offsets_;
};

// Holds the blocks of a reference that have been needed so far, in sparse memory files. A large
// sequence has a file of its own, which htslib can map. The others share one. Thread-safe.
class ReferenceCache {
 public:
  explicit ReferenceCache(const ReferenceLayout& layout)
      : layout_(layout), is_block_loaded_(layout.block_offsets_.size()) {}

  // Clips each span to its sequence, and sets its file_index and file_offset. Returns the
  // descriptors of those files.
  absl::StatusOr<std::vector<int>> LoadSpans(ReferenceSpans& spans, const StorageAccess& access);

 private:
  struct SequenceFile {
    int fd = -1;
    uint64_t offset = 0;
  };

  absl::StatusOr<SequenceFile> OpenSequenceFile(size_t sequence_index);
  absl::Status LoadBlock(int block_index, const StorageAccess& access);
  absl::Status LoadBlocks(const std::set<int>& needed_indexes, const StorageAccess& access);

  const ReferenceLayout& layout_;
  absl::Mutex load_mutex_;  // Concurrent tasks need the same blocks.
  std::vector<bool> is_block_loaded_ ABSL_GUARDED_BY(load_mutex_);
  absl::Mutex mutex_;
  std::map<size_t, UniqueFd> files_ ABSL_GUARDED_BY(mutex_);  // By sequence index, or SIZE_MAX.
};

}  // namespace flockfork
