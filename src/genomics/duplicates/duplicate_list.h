// A *duplicate list* is a run that tells the ranges of the output which templates to mark.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "genomics/alignments/run_codec.h"
#include "genomics/duplicates/signature.h"

namespace flockfork {

struct DuplicateListEntry {
  SortKey range_index = 0;  // The key in the run.
  TemplateId template_id = 0;

  auto operator<=>(const DuplicateListEntry&) const = default;
};

inline constexpr RunOptions kDuplicateListOptions{.block_bytes = 2 << 10};

// In the input of a merge, this RunSlice::rank identifies the slices of duplicate lists.
inline constexpr uint64_t kDuplicateListRank = UINT64_MAX;

// Adds the templates of `slice` to `template_ids`. Returns false if its `frames` are corrupt.
inline bool ReadDuplicateList(const RunSlice& slice, std::string_view frames, BlockDecoder& decoder,
                              absl::flat_hash_set<TemplateId>& template_ids) {
  for (std::string block; !frames.empty();) {
    if (!decoder.TakeBlock(frames, block)) return false;
    for (std::string_view bytes = block; !bytes.empty();) {
      const auto entry = TakeValue<DuplicateListEntry>(bytes);
      if (entry.range_index == slice.begin_key) template_ids.insert(entry.template_id);
    }
  }
  return true;
}

}  // namespace flockfork
