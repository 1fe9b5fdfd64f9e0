// Writes one mate of consecutive read pairs of a seeded sample as FASTQ. Each pair depends only on
// its index, so that hosts can generate their pieces separately. The reads have 150 bases, four
// quality bins and Illumina's names. A tenth of the pairs repeat an earlier pair's fragment, and a
// fifth of those are optical duplicates.
//
// Usage: simulate_sample REFERENCE_FASTA SEED LANE FIRST_PAIR_INDEX PAIR_COUNT MATE

#include <absl/strings/str_format.h>
#include <err.h>
#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <iostream>
#include <string>
#include <string_view>

#include "seeded_random.h"

namespace flockfork::align {
namespace {

constexpr size_t kReadBases = 150;
constexpr uint64_t kMinFragmentBases = 300;
constexpr uint64_t kFragmentRangeBases = 300;
constexpr uint64_t kDuplicatePeriod = 10;
constexpr uint64_t kOpticalPeriod = 5 * kDuplicatePeriod;
constexpr uint64_t kPairsPerTile = 1'000'000;
constexpr uint64_t kPairsPerRow = 64;
constexpr uint64_t kPixelsPerPair = 500;
constexpr uint64_t kOpticalOffsetPixels = 40;

uint64_t FindOriginalPair(uint64_t seed, uint64_t pair_index) {
  if (pair_index % kDuplicatePeriod != kDuplicatePeriod - 1) return pair_index;
  if (pair_index % kOpticalPeriod == kOpticalPeriod - 1) return pair_index - 1;
  const uint64_t index = SeededRandom(seed + 1, pair_index).GenerateBelow(pair_index);
  return index % kDuplicatePeriod == kDuplicatePeriod - 1 ? index - 1 : index;
}

std::string FormatName(uint64_t lane, uint64_t pair_index) {
  const bool is_optical = pair_index % kOpticalPeriod == kOpticalPeriod - 1;
  const uint64_t index = pair_index - (is_optical ? 1 : 0);
  const uint64_t x = 1000 + index % kPairsPerRow * kPixelsPerPair;
  const uint64_t y = 1000 + index % kPairsPerTile / kPairsPerRow * 2;
  return absl::StrFormat("@A00123:42:HSIMULATE:%d:%d:%d:%d", lane, 1101 + index / kPairsPerTile,
                         x + (is_optical ? kOpticalOffsetPixels : 0), y);
}

// Draws again if the fragment meets a header line or the end of `fasta`.
std::string DrawFragment(std::string_view fasta, SeededRandom& random) {
  const size_t base_count = kMinFragmentBases + random.GenerateBelow(kFragmentRangeBases);
  while (true) {
    std::string bases(fasta.substr(random.GenerateBelow(fasta.size()), base_count * 17 / 16));
    std::erase(bases, '\n');
    if (bases.size() >= base_count &&
        std::ranges::all_of(bases, [](char base) { return base >= 'A' && base <= 'T'; })) {
      return bases.substr(0, base_count);
    }
  }
}

std::string DrawBases(std::string_view fasta, SeededRandom random, uint64_t mate) {
  const std::string fragment = DrawFragment(fasta, random);
  if (random.GenerateBelow(2) == mate % 2) return fragment.substr(0, kReadBases);
  std::string bases(fragment.rbegin(), fragment.rbegin() + kReadBases);
  for (char& base : bases) base = "TGCA"[std::string_view("ACGT").find(base) % 4];
  return bases;
}

// Returns the qualities. About 1% of `bases` get an error, all of them at low qualities.
std::string AddErrors(std::string& bases, SeededRandom random) {
  std::string qualities(bases.size(), 'F');
  for (size_t index = 0; index < bases.size(); ++index) {
    const uint64_t per_mille = random.GenerateBelow(1000);
    if (per_mille >= 60 + index / 3) continue;
    qualities[index] = per_mille < 1 ? '#' : per_mille < 30 ? ',' : ':';
    if (per_mille < 13) bases[index] = "ACGT"[random.GenerateBelow(4)];
  }
  return qualities;
}

std::string_view MapFile(const char* path) {
  std::error_code error;
  const size_t size_bytes = std::filesystem::file_size(path, error);
  void* const data = mmap(nullptr, size_bytes, PROT_READ, MAP_PRIVATE | MAP_POPULATE,
                          open(path, O_RDONLY | O_CLOEXEC), 0);
  if (data == MAP_FAILED) err(EXIT_FAILURE, "cannot map %s", path);
  return {static_cast<const char*>(data), size_bytes};
}

}  // namespace
}  // namespace flockfork::align

int main(int argument_count, char** arguments) {
  namespace align = flockfork::align;
  if (argument_count != 7) {
    errx(EXIT_FAILURE, "expected REFERENCE_FASTA SEED LANE FIRST_PAIR_INDEX PAIR_COUNT MATE");
  }
  const auto parse = [arguments](int index) {
    return std::strtoull(arguments[index], nullptr, 10);
  };
  const std::string_view fasta = align::MapFile(arguments[1]);
  const uint64_t seed = 4 * parse(2);
  const uint64_t lane = parse(3);
  const uint64_t end_index = parse(4) + parse(5);
  const uint64_t mate = parse(6);
  std::ios::sync_with_stdio(false);
  for (uint64_t index = parse(4); index < end_index; ++index) {
    std::string bases = align::DrawBases(
        fasta, align::SeededRandom(seed, align::FindOriginalPair(seed, index)), mate);
    const std::string qualities =
        align::AddErrors(bases, align::SeededRandom(seed + 1 + mate, index));
    std::cout << align::FormatName(lane, index) << ' ' << mate << ":N:0:ACGTACGT\n"
              << bases << "\n+\n"
              << qualities << '\n';
  }
  return std::cout.flush() ? EXIT_SUCCESS : EXIT_FAILURE;
}
