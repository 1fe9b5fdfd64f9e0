// Parses arbitrary bytes in two pieces, the second with a new parser as for a block of a reference.
// The bases must equal those of a character-by-character parser.

#include <absl/strings/ascii.h>

#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <string>
#include <string_view>

#include "genomics/reference/fasta_parser.h"

namespace flockfork {
namespace {

std::string ParseByCharacters(std::string_view text) {
  std::string bases;
  bool is_in_header = false;
  for (const char character : text) {
    is_in_header = is_in_header ? character != '\n' : character == '>';
    if (!is_in_header && absl::ascii_isgraph(character)) bases += absl::ascii_toupper(character);
  }
  return bases;
}

std::string ParseInPieces(std::string_view text, size_t split_offset) {
  std::string bases;
  FastaParser parser;
  parser.ParseText(text.substr(0, split_offset), bases);
  FastaParser(parser.IsInHeader()).ParseText(text.substr(split_offset), bases);
  return bases;
}

}  // namespace
}  // namespace flockfork

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  if (flockfork::ParseInPieces(text, size / 2) != flockfork::ParseByCharacters(text)) std::abort();
  return 0;
}
