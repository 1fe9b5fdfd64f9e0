// Writes and reads the runs of sort_format.h, whatever their entries are.
#pragma once

#include <zstd.h>

#include <memory>

#include "genomics/alignments/sort_format.h"
#include "proto/map_output.pb.h"

namespace flockfork {

// Of the uncompressed records.
inline constexpr size_t kMaxRunBytes = 64 << 20;

struct RunOptions {
  // A block exceeds this by less than one entry. A range fetches whole blocks from each run.
  size_t block_bytes = 0;
  int compression_level = 1;
  // What an entry counts for in the key samples, besides its size.
  size_t entry_overhead_bytes = 0;
};

// Builds one run, and adds it and its key samples to `summary`.
class RunBuilder {
 public:
  RunBuilder(const RunOptions& options, proto::RunSummary& summary);

  // `key` must not be less than that of the previous call.
  void AddEntry(SortKey key, std::string_view entry);
  // Appends the run, unless it has no entry, to the file `fd`, whose size is `file_bytes`.
  absl::Status WriteRun(int fd, uint64_t& file_bytes);

 private:
  struct PendingEntry {
    SortKey key = 0;
    size_t size_bytes = 0;
  };

  // Makes a block of the first `entry_count` pending entries.
  void FinishBlock(size_t entry_count);

  const RunOptions options_;
  proto::RunSummary& summary_;
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_{ZSTD_createCCtx(),
                                                                      ZSTD_freeCCtx};
  uint64_t unsampled_bytes_;
  std::vector<RunBlock> blocks_;
  std::vector<PendingEntry> pending_entries_;
  std::string pending_bytes_;
  std::string frames_;
};

class BlockDecoder {
 public:
  // Removes the first frame from `frames`, and decompresses it into `block`. Returns false if it is
  // corrupt.
  bool TakeBlock(std::string_view& frames, std::string& block);

 private:
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{ZSTD_createDCtx(),
                                                                      ZSTD_freeDCtx};
};

}  // namespace flockfork
