#pragma once

#include <minimap.h>

#include <memory>
#include <string>

#include "base/status.h"

namespace flockfork::align {

// A minimap2 index with the options of `minimap2 -ax sr`. Immutable, so threads can share it.
class ReferenceIndex {
 public:
  // Loads a .mmi file, or indexes a FASTA file with `thread_count` threads.
  static absl::StatusOr<ReferenceIndex> Load(const std::string& path, int thread_count);

  const mm_idx_t& GetIndex() const { return *index_; }
  const mm_mapopt_t& GetOptions() const { return options_; }
  std::string FormatSamHeader() const;

 private:
  ReferenceIndex() = default;

  std::unique_ptr<mm_idx_t, void (*)(mm_idx_t*)> index_{nullptr, mm_idx_destroy};
  mm_mapopt_t options_{};
};

}  // namespace flockfork::align
