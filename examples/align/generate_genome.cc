// Writes a seeded synthetic genome as FASTA. 663 Mbp give a minimap2 index of 3 GB.
#include <CLI/CLI.hpp>
#include <iostream>
#include <string>
#include <string_view>

#include "seeded_random.h"

namespace flockfork::align {
namespace {

constexpr uint64_t kContigBases = 10'000'000;
constexpr size_t kLineBases = 80;
constexpr uint64_t kMinSegmentBases = 300;
constexpr uint64_t kMaxSegmentBases = 6000;
// Real genomes repeat themselves, which gives an aligner ties and multiple hits to resolve.
constexpr uint64_t kRepeatPercent = 45;
constexpr uint64_t kRepeatDivergencePercent = 1;

char GenerateBase(SeededRandom& random) { return "ACGT"[random.GenerateBelow(4)]; }

// Each segment is either random or a slightly mutated copy of an earlier part of the contig.
std::string GenerateContig(SeededRandom random, uint64_t base_count) {
  std::string contig;
  while (contig.size() < base_count) {
    const uint64_t length =
        kMinSegmentBases + random.GenerateBelow(kMaxSegmentBases - kMinSegmentBases);
    const bool is_repeat = contig.size() > length && random.GenerateBelow(100) < kRepeatPercent;
    const uint64_t source = is_repeat ? random.GenerateBelow(contig.size() - length) : 0;
    for (uint64_t offset = 0; offset < length; ++offset) {
      const bool is_copied = is_repeat && random.GenerateBelow(100) >= kRepeatDivergencePercent;
      contig += is_copied ? contig[source + offset] : GenerateBase(random);
    }
  }
  contig.resize(base_count);
  return contig;
}

void WriteGenome(uint64_t seed, uint64_t base_count) {
  for (uint64_t index = 0; index * kContigBases < base_count; ++index) {
    const std::string contig = GenerateContig(
        SeededRandom(seed, index), std::min(kContigBases, base_count - index * kContigBases));
    std::cout << ">contig" << index + 1 << '\n';
    for (size_t offset = 0; offset < contig.size(); offset += kLineBases) {
      std::cout << std::string_view(contig).substr(offset, kLineBases) << '\n';
    }
  }
}

}  // namespace
}  // namespace flockfork::align

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  CLI::App app("Writes a seeded synthetic genome to standard output as FASTA.");
  double megabase_count = 0;
  uint64_t seed = 1;
  app.add_option("--megabases", megabase_count, "Genome size; 663 gives a 3 GB minimap2 index")
      ->required()
      ->check(CLI::Range(0.001, 1e6));
  app.add_option("--seed", seed)->capture_default_str();
  CLI11_PARSE(app, argument_count, arguments);

  std::ios::sync_with_stdio(false);
  flockfork::align::WriteGenome(seed, static_cast<uint64_t>(megabase_count * 1e6));
  if (std::cout.flush()) return EXIT_SUCCESS;
  std::perror("cannot write the genome to standard output");
  return EXIT_FAILURE;
}
