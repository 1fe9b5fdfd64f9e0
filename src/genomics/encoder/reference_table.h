#pragma once

#include <absl/container/flat_hash_map.h>

#include "genomics/encoder/sam_fields.h"

namespace flockfork {

// The ID of each reference name. The keys refer to the header's text.
using ReferenceTable = absl::flat_hash_map<std::string_view, int32_t>;

// Returns an empty table unless each @SQ line of `header` starts with a name of its own.
inline ReferenceTable ListReferences(std::string_view header) {
  constexpr std::string_view kPrefix = "@SQ\tSN:";
  ReferenceTable table;
  table.reserve(std::ranges::count(header, '\n'));
  while (!header.empty()) {
    std::string_view line = TakeField(header, '\n');
    if (!line.starts_with("@SQ")) continue;
    if (!line.starts_with(kPrefix)) return {};
    line.remove_prefix(kPrefix.size());
    const auto reference_id = static_cast<int32_t>(table.size());
    const std::string_view name = TakeField(line, '\t');
    if (name.empty() || !table.emplace(name, reference_id).second) return {};
  }
  return table;
}

}  // namespace flockfork
