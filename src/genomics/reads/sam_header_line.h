#pragma once

#include <string_view>

namespace flockfork {

inline bool IsSamHeaderTag(std::string_view text) {
  return text == "@HD" || text == "@SQ" || text == "@RG" || text == "@PG" || text == "@CO";
}

// No record passes for a header line, since RecordParser refuses a read with the name of a tag.
inline bool StartsWithSamHeaderLine(std::string_view text) {
  return text.size() > 3 && text[3] == '\t' && IsSamHeaderTag(text.substr(0, 3));
}

}  // namespace flockfork
