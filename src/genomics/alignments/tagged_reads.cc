#include "genomics/alignments/tagged_reads.h"

#include <algorithm>

namespace flockfork {

std::string TakeTaggedReads(std::span<std::string> texts) {
  const auto has_tags = [](const std::string& text) {
    return text.find(kTagMarker) != std::string::npos;
  };
  std::string tagged_reads;
  if (std::ranges::none_of(texts, has_tags)) return tagged_reads;
  for (std::string& text : texts) {
    size_t offset = tagged_reads.size();
    tagged_reads += text;
    text.clear();
    while (offset < tagged_reads.size()) {
      const size_t marker_offset = tagged_reads.find(kTagMarker, offset);
      text.append(tagged_reads, offset, marker_offset - offset);
      offset = tagged_reads.find('\n', marker_offset);
    }
  }
  return tagged_reads;
}

}  // namespace flockfork
