#include "read_source.h"

#include <kseq.h>
#include <zlib.h>

#include <algorithm>
#include <array>
#include <vector>

#include "seeded_random.h"

namespace flockfork::align {
namespace {

constexpr uint32_t kReadLength = 150;
constexpr uint64_t kSubstitutionPercent = 1;

// kseq cannot represent a read error, so it sees the end of the file, and gzerror tells later.
int ReadUntilError(gzFile file, void* buffer, unsigned capacity) {
  return std::max(0, gzread(file, buffer, capacity));
}

#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wunused-function"
KSEQ_INIT(gzFile, ReadUntilError)  // NOLINT
#pragma GCC diagnostic pop

std::string ToString(const kstring_t& text) { return {text.s, text.s + text.l}; }

Read SimulateRead(const mm_idx_t& index, Locus origin, uint64_t read_index, SeededRandom& random) {
  std::array<uint8_t, kReadLength> codes{};  // 0 to 3 for ACGT, and 4 for N.
  mm_idx_getseq(&index, origin.contig_index, origin.position, origin.position + kReadLength,
                codes.data());
  const bool is_reverse = random.GenerateBelow(2) == 1;
  if (is_reverse) std::reverse(codes.begin(), codes.end());
  Read read{absl::StrCat("read", read_index), "", std::string(kReadLength, 'I'), origin};
  for (uint64_t code : codes) {
    if (random.GenerateBelow(100) < kSubstitutionPercent) {
      code = (code + 1 + random.GenerateBelow(3)) % 4;
    }
    read.bases += (is_reverse ? "TGCAN" : "ACGTN")[code];
  }
  return read;
}

}  // namespace

absl::StatusOr<ReadSource> LoadReads(const std::string& path) {
  const std::unique_ptr<gzFile_s, int (*)(gzFile)> file(gzopen(path.c_str(), "re"), gzclose);
  if (!file) return MakeErrnoError("cannot open the reads %s", path);
  const std::unique_ptr<kseq_t, void (*)(kseq_t*)> record(kseq_init(file.get()), kseq_destroy);
  std::vector<Read> reads;
  int parse_result = 0;
  while ((parse_result = kseq_read(record.get())) >= 0) {
    reads.push_back({ToString(record->name), ToString(record->seq), ToString(record->qual)});
  }
  int zlib_error = Z_OK;
  const char* zlib_message = gzerror(file.get(), &zlib_error);
  if (zlib_error != Z_OK) return absl::DataLossError(zlib_message);
  if (parse_result != -1) {
    return absl::InvalidArgumentError(
        absl::StrFormat("%s: record %d is truncated, or its bases and qualities differ in length",
                        path, reads.size() + 1));
  }
  return ReadSource{reads.size(),
                    [reads = std::move(reads)](uint64_t read_index) { return reads[read_index]; }};
}

absl::StatusOr<ReadSource> SimulateReads(const ReferenceIndex& reference, uint64_t read_count,
                                         uint64_t seed) {
  const mm_idx_t& index = reference.GetIndex();
  // start_counts[i] is the number of positions before contig i at which a read can start.
  std::vector<uint64_t> start_counts = {0};
  for (uint32_t contig_index = 0; contig_index < index.n_seq; ++contig_index) {
    const uint32_t length = index.seq[contig_index].len;
    start_counts.push_back(start_counts.back() + std::max(length + 1, kReadLength) - kReadLength);
  }
  if (start_counts.back() == 0) {
    return absl::InvalidArgumentError(
        absl::StrFormat("the reference has no contig of %d bases or more", kReadLength));
  }
  return ReadSource{read_count, [&index, start_counts, seed](uint64_t read_index) {
                      SeededRandom random(seed, read_index);
                      const uint64_t start = random.GenerateBelow(start_counts.back());
                      const auto contig = std::ranges::upper_bound(start_counts, start) - 1;
                      const Locus origin{static_cast<int32_t>(contig - start_counts.begin()),
                                         static_cast<int32_t>(start - *contig)};
                      return SimulateRead(index, origin, read_index, random);
                    }};
}

}  // namespace flockfork::align
