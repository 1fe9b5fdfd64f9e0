// The page bitmap of a proto::PullRequest.
#pragma once

#include <absl/functional/function_ref.h>

#include <bit>
#include <cstdint>
#include <span>

#include "memory/page_set.h"
#include "proto/transport.pb.h"
#include "transport/wire/bytes.h"

namespace flockfork {

inline constexpr uint64_t kPullWordCount = 128;

// Returns the members of a set in one word of a PageSet.
using PageWordFunction = absl::FunctionRef<uint64_t(uint64_t word_index)>;

// Lists the pages of `request` that are also in the set `get_filter_word`.
inline PageList ListPulledPages(const proto::PullRequest& request,
                                PageWordFunction get_filter_word) {
  PageList pages;
  if (request.first_page() % PageSet::kWordBits != 0) return pages;
  const auto bitmap = std::as_bytes(std::span(request.bitmap()));
  for (size_t index = 0; index < bitmap.size() / sizeof(uint64_t); ++index) {
    const uint64_t word_index = request.first_page() / PageSet::kWordBits + index;
    uint64_t word = ReadLittleEndian(bitmap.subspan(index * sizeof word, sizeof word));
    for (word &= get_filter_word(word_index); word != 0; word &= word - 1) {
      pages.push_back(word_index * PageSet::kWordBits + std::countr_zero(word));
    }
  }
  return pages;
}

// Selects in `request` the pages of the set `get_word` in kPullWordCount words from
// `first_word_index` on.
inline void WritePulledPages(uint64_t first_word_index, PageWordFunction get_word,
                             proto::PullRequest& request) {
  std::vector<uint64_t> words;
  for (uint64_t index = 0; index < kPullWordCount; ++index) {
    words.push_back(get_word(first_word_index + index));
  }
  while (!words.empty() && words.back() == 0) words.pop_back();
  request.set_first_page(first_word_index * PageSet::kWordBits);
  request.set_bitmap(words.data(), words.size() * sizeof(uint64_t));
}

}  // namespace flockfork
