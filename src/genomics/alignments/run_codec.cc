#include "genomics/alignments/run_codec.h"

#include "base/spool_file.h"

namespace flockfork {

RunBuilder::RunBuilder(const RunOptions& options, proto::RunSummary& summary)
    : options_(options),
      summary_(summary),
      // Without a pseudorandom phase, the samples of all runs would cluster at the same quantiles.
      unsampled_bytes_(summary.checksum() % kSampleIntervalBytes) {
  ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel, options.compression_level);
  ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_checksumFlag, 1);
  frames_.reserve(kMaxRunBytes);  // Only the written pages use memory.
}

void RunBuilder::AddEntry(SortKey key, std::string_view entry) {
  pending_entries_.push_back({key, entry.size()});
  pending_bytes_ += entry;
  while (pending_bytes_.size() >= options_.block_bytes) {
    const SortKey first_key = pending_entries_.front().key;
    const SortKey end_key = first_key == key ? key + 1 : FindAlignedKey(first_key, key);
    FinishBlock(std::ranges::lower_bound(pending_entries_, end_key, {}, &PendingEntry::key) -
                pending_entries_.begin());
  }
  unsampled_bytes_ += entry.size() + options_.entry_overhead_bytes;
  for (; unsampled_bytes_ >= kSampleIntervalBytes; unsampled_bytes_ -= kSampleIntervalBytes) {
    summary_.add_samples(key);
  }
}

void RunBuilder::FinishBlock(size_t entry_count) {
  const auto entries = std::span(pending_entries_).first(entry_count);
  size_t block_bytes = 0;
  for (const PendingEntry& entry : entries) block_bytes += entry.size_bytes;
  const size_t offset = frames_.size();
  frames_.resize(offset + ZSTD_compressBound(block_bytes));
  const size_t frame_bytes =
      ZSTD_compress2(context_.get(), &frames_[offset], frames_.size() - offset,
                     pending_bytes_.data(), block_bytes);
  FF_CHECK(ZSTD_isError(frame_bytes) == 0);
  frames_.resize(offset + frame_bytes);
  RunBlock& block = blocks_.emplace_back(RunBlock{.first_key = entries.front().key,
                                                  .last_key = entries.back().key,
                                                  .begin_offset = offset,
                                                  .end_offset = frames_.size()});
  block.checksum = block.ComputeChecksum();
  pending_bytes_.erase(0, block_bytes);
  pending_entries_.erase(pending_entries_.begin(), pending_entries_.begin() + std::ssize(entries));
}

absl::Status RunBuilder::WriteRun(int fd, uint64_t& file_bytes) {
  if (!pending_entries_.empty()) FinishBlock(pending_entries_.size());
  if (blocks_.empty()) return absl::OkStatus();
  proto::SortedRun& location = *summary_.add_runs();
  location.set_offset(file_bytes);
  location.set_block_count(blocks_.size());
  file_bytes += ViewBytes(blocks_).size() + frames_.size();
  FF_RETURN_IF_ERROR(CheckSortFile(WriteToSpoolFile(fd, ViewBytes(blocks_))));
  return CheckSortFile(WriteToSpoolFile(fd, frames_));
}

bool BlockDecoder::TakeBlock(std::string_view& frames, std::string& block) {
  const std::string_view frame =
      TakePrefix(frames, ZSTD_findFrameCompressedSize(frames.data(), frames.size()));
  const uint64_t block_bytes = ZSTD_getFrameContentSize(frame.data(), frame.size());
  // A corrupt size must not be allocated. zstd needs 4 bytes for each 128 KiB.
  block.resize(block_bytes / ZSTD_BLOCKSIZE_MAX <= frame.size() / 4 ? block_bytes : 0);
  return ZSTD_isError(ZSTD_decompressDCtx(context_.get(), block.data(), block.size(), frame.data(),
                                          frame.size())) == 0;
}

}  // namespace flockfork
