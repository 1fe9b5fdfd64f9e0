#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace flockfork {

// The reads of one task on their way through --input-filter. A group is a read of each input, or
// with one input a read or two adjacent reads of one name.
class InterleavedReads {
 public:
  // `texts` are normalized, and have equal numbers of records. If `withholds_single_reads`, the
  // filter gets no group of one read, and SplitText appends those groups unchanged.
  static absl::StatusOr<InterleavedReads> Create(std::span<const std::string> texts,
                                                 bool withholds_single_reads = false);

  // Takes the text of the filter's standard input.
  std::string TakeText() { return std::move(text_); }

  // Returns the normalized text of each input in `filtered_text`. Fails with FailedPrecondition if
  // that is malformed or has an incomplete group. If `restores_order`, the groups get their
  // original order, also after a suffix such as ":UMI" has been added to their names.
  absl::StatusOr<std::vector<std::string>> SplitText(std::string_view filtered_text,
                                                     bool restores_order) const;

 private:
  struct Read {
    std::string text;
    size_t name_bytes = 0;
    size_t template_name_bytes = 0;  // Without a suffix such as "/1".

    std::string_view GetName() const { return std::string_view(text).substr(1, name_bytes); }
    std::string_view GetTemplateName() const { return GetName().substr(0, template_name_bytes); }
  };
  // Of the reads with one name.
  struct Origin {
    size_t group_index = 0;      // Of the first.
    uint64_t position_mask = 0;  // Has a bit for each of their indexes within a group.
    bool is_always_grouped = true;
    bool has_several_groups = false;
  };

  static absl::StatusOr<std::vector<Read>> ParseReads(std::string_view text);
  const Origin* FindOrigin(std::string_view name) const;
  const Origin* FindRenamedOrigin(std::string_view name) const;
  bool IsOriginalGroup(std::span<const Read> reads) const;
  size_t CountGroupReads(std::span<const Read> reads) const;

  size_t input_count_ = 0;
  bool has_unequal_mate_names_ = false;
  std::string text_;
  std::string withheld_text_;
  absl::flat_hash_map<std::string, Origin> origins_by_name_;
};

}  // namespace flockfork
