// CI runs each fuzzer for seconds and without a corpus, which is too short to discover a format. So
// a fuzzer can read its input as edits of a valid document.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace flockfork {

// Removes one byte from `input`. Returns 0 if `input` is empty.
inline uint8_t TakeFuzzByte(std::string_view& input) {
  if (input.empty()) return 0;
  const auto value = static_cast<uint8_t>(input.front());
  input.remove_prefix(1);
  return value;
}

// Removes a count and up to 3 edits from `input`, and applies them to `document`. An edit has a
// 16-bit offset, the numbers of deleted and of inserted bytes, and the inserted bytes.
inline std::string ApplyFuzzEdits(std::string document, std::string_view& input) {
  for (int edit_count = TakeFuzzByte(input) % 4; edit_count > 0; --edit_count) {
    size_t offset = TakeFuzzByte(input);
    offset = (offset + size_t{256} * TakeFuzzByte(input)) % (document.size() + 1);
    const size_t deleted_bytes = TakeFuzzByte(input);
    const size_t inserted_bytes = TakeFuzzByte(input);
    document.replace(offset, deleted_bytes, input.substr(0, inserted_bytes));
    input.remove_prefix(std::min(inserted_bytes, input.size()));
  }
  return document;
}

}  // namespace flockfork
