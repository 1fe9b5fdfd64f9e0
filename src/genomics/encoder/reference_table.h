#pragma once

#include <absl/container/flat_hash_map.h>

#include "genomics/encoder/sam_fields.h"

namespace flockfork {

// The ID of each reference name. The keys refer to the header's text.
using ReferenceTable = absl::flat_hash_map<std::string_view, int32_t>;

// Returns false unless each @SQ line of `header` starts with a name that `table` lacks.
inline bool AddReferences(std::string_view header, ReferenceTable& table) {
  constexpr std::string_view kPrefix = "@SQ\tSN:";
  constexpr size_t kTypicalLineBytes = 32;
  table.reserve(table.size() + header.size() / kTypicalLineBytes);
  while (!header.empty()) {
    std::string_view line = TakeField(header, '\n');
    if (!line.starts_with("@SQ")) continue;
    if (!line.starts_with(kPrefix)) return false;
    line.remove_prefix(kPrefix.size());
    const std::string_view name = TakeField(line, '\t');
    if (name.empty() || !table.try_emplace(name, static_cast<int32_t>(table.size())).second)
      return false;
  }
  return true;
}

}  // namespace flockfork
