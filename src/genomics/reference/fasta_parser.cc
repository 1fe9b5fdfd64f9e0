#include "genomics/reference/fasta_parser.h"

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>

namespace flockfork {
namespace {

constexpr size_t kMaxKeptHeaderBytes = 64 << 10;

using CharacterVector = uint8_t __attribute__((vector_size(16)));

bool IsBase(char character) { return character >= '!' && character <= '~'; }

// Returns whether all characters of `text` from `offset` on are bases. GCC 12 does not vectorize
// the plain loop, which takes 3 s for a human genome.
bool ConvertToUpperCase(std::string& text, size_t offset) {
  const size_t size_bytes = text.size();
  text.append(sizeof(CharacterVector), 'A');
  CharacterVector other_masks{};
  for (char* const characters = text.data(); offset < size_bytes; offset += sizeof other_masks) {
    CharacterVector vector{};
    std::memcpy(&vector, characters + offset, sizeof vector);
    other_masks |= vector - '!' > '~' - '!';
    vector -= (vector - 'a' <= 'z' - 'a') & ('a' - 'A');
    std::memcpy(characters + offset, &vector, sizeof vector);
  }
  text.resize(size_bytes);
  return std::memcmp(&other_masks, std::array<uint8_t, sizeof other_masks>{}.data(),
                     sizeof other_masks) == 0;
}

void AppendBases(std::string_view lines, std::string& bases) {
  const size_t begin_offset = bases.size();
  while (!lines.empty()) {
    const std::string_view line = lines.substr(0, lines.find('\n'));
    bases += line.substr(0, line.size() - (line.ends_with('\r') ? 1 : 0));
    lines.remove_prefix(std::min(line.size() + 1, lines.size()));
  }
  if (ConvertToUpperCase(bases, begin_offset)) return;
  const auto begin = bases.begin() + static_cast<std::ptrdiff_t>(begin_offset);
  bases.erase(std::remove_if(begin, bases.end(), std::not_fn(IsBase)), bases.end());
}

}  // namespace

void FastaParser::ParseText(std::string_view text, std::string& bases,
                            const HeaderHandler& on_header) {
  bases.reserve(bases.size() + text.size() + sizeof(CharacterVector));
  while (!text.empty()) {
    const size_t end = text.find(is_in_header_ ? '\n' : '>');
    if (is_in_header_) {
      header_line_ += text.substr(0, std::min(end, kMaxKeptHeaderBytes - header_line_.size()));
    } else {
      AppendBases(text.substr(0, end), bases);
    }
    if (end == std::string_view::npos) return;
    if (is_in_header_ && on_header) on_header(header_line_);
    header_line_.clear();
    is_in_header_ = !is_in_header_;
    text.remove_prefix(end + 1);
  }
}

}  // namespace flockfork
