#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "base/status.h"
#include "reference_index.h"

namespace flockfork::align {

struct Locus {
  int32_t contig_index = 0;
  int32_t position = 0;
};

struct Read {
  std::string name;
  std::string bases;
  std::string qualities;        // Empty for FASTA.
  std::optional<Locus> origin;  // Known for a simulated read.
};

// Single-end reads with random access by index. `get_read` is thread-safe.
struct ReadSource {
  uint64_t read_count = 0;
  std::function<Read(uint64_t read_index)> get_read;
};

// Loads a plain or gzipped FASTQ or FASTA file into memory, where the clones inherit it.
absl::StatusOr<ReadSource> LoadReads(const std::string& path);

// Draws 150-base reads with 1% substitutions from `reference`, which must outlive the result. A
// read depends only on `seed` and its index, so every slicing yields the same reads.
absl::StatusOr<ReadSource> SimulateReads(const ReferenceIndex& reference, uint64_t read_count,
                                         uint64_t seed);

}  // namespace flockfork::align
