#pragma once

#include <algorithm>
#include <cstdint>
#include <random>
#include <span>
#include <vector>

#include "memory/page_source.h"
#include "transport/wire/bytes.h"

namespace flockfork::simulator {

// An image of any size in which every page is different, computed from a seed on demand.
class SyntheticImage final : public PageSource {
 public:
  // Only `random_fraction` of the words are random, and the rest are zero.
  SyntheticImage(uint64_t page_count, uint64_t seed, double random_fraction)
      : words_(std::min(page_count, kBodyCount) * kBodyBytes / sizeof(uint64_t)) {
    std::mt19937_64 random(seed);
    std::bernoulli_distribution is_random(random_fraction);
    std::ranges::generate(words_, [&] { return is_random(random) ? random() : 0; });
  }

  absl::Status ReadPages(PageIndex first_page, std::span<std::byte> destination) override {
    for (PageIndex page = first_page; !destination.empty(); ++page) {
      WriteLittleEndian(destination.first(sizeof page), page);
      std::memcpy(&destination[sizeof page], GetBody(page), kBodyBytes);
      destination = destination.subspan(kPageSize);
    }
    return absl::OkStatus();
  }

  bool IsPageEqual(PageIndex page, std::span<const std::byte> bytes) const {
    return ReadLittleEndian(bytes.first(sizeof page)) == page &&
           std::memcmp(&bytes[sizeof page], GetBody(page), kBodyBytes) == 0;
  }

 private:
  // Pages repeat their bodies only at a distance that no frame spans.
  static constexpr size_t kBodyCount = 521;
  static constexpr size_t kBodyBytes = kPageSize - sizeof(PageIndex);

  const uint64_t* GetBody(PageIndex page) const {
    return &words_[page % kBodyCount * kBodyBytes / sizeof(uint64_t)];
  }

  std::vector<uint64_t> words_;
};

}  // namespace flockfork::simulator
