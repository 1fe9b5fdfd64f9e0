#include "genomics/encoder/range_merger.h"

#include <absl/cleanup/cleanup.h>
#include <sys/mman.h>
#include <zstd.h>

#include <deque>
#include <memory>
#include <queue>

#include "base/file_io.h"
#include "genomics/encoder/index_builder.h"
#include "genomics/encoder/run_record.h"

namespace flockfork {
namespace {

// Iterates over the records of a slice, with one block in memory.
class SliceCursor {
 public:
  SliceCursor(const RunSlice& slice, std::string_view frames) : slice_(slice), frames_(frames) {}

  // Returns false after the last record.
  absl::StatusOr<bool> ReadRecord(ZSTD_DCtx* context) {
    do {
      if (unread_bytes_.empty() && frames_.empty()) return false;
      if (unread_bytes_.empty()) FF_RETURN_IF_ERROR(DecompressBlock(context));
      const auto header = TakeValue<RecordHeader>(unread_bytes_);
      record_.core = header.core;
      record_.l_data = static_cast<int>(header.data_bytes);
      record_.data = reinterpret_cast<uint8_t*>(&block_[block_.size() - unread_bytes_.size()]);
      TakePrefix(unread_bytes_, header.GetPaddedBytes());
      key_ = ComputeSortKey(header.core);
    } while (key_ < slice_.begin_key);
    return key_ < slice_.end_key;
  }

  const bam1_t& GetRecord() const { return record_; }
  uint64_t GetFileId() const { return slice_.file_id; }
  std::pair<SortKey, uint64_t> GetMergeKey() const { return {key_, slice_.rank}; }

 private:
  absl::Status DecompressBlock(ZSTD_DCtx* context) {
    const std::string_view frame =
        TakePrefix(frames_, ZSTD_findFrameCompressedSize(frames_.data(), frames_.size()));
    const uint64_t block_bytes = ZSTD_getFrameContentSize(frame.data(), frame.size());
    // A corrupt size must not be allocated. zstd needs 4 bytes for each 128 KiB.
    block_.resize(block_bytes / ZSTD_BLOCKSIZE_MAX <= frame.size() / 4 ? block_bytes : 0);
    unread_bytes_ = block_;
    const size_t result =
        ZSTD_decompressDCtx(context, block_.data(), block_.size(), frame.data(), frame.size());
    if (ZSTD_isError(result) == 0) return absl::OkStatus();
    return absl::DataLossError(absl::StrFormat("a block of sorted run %d is corrupt: %s",
                                               slice_.rank, ZSTD_getErrorName(result)));
  }

  RunSlice slice_;
  std::string_view frames_;
  std::string block_;
  std::string_view unread_bytes_;  // Of block_.
  bam1_t record_{};                // Refers to block_.
  SortKey key_ = 0;
};

void AddToIndex(const bam1_t& record, uint64_t end_offset, std::vector<IndexEntry>& entries) {
  const auto get_windows = [](const IndexEntry& entry) {
    return std::tuple(entry.reference_id, entry.begin_position >> kIndexWindowShift,
                      (entry.end_position - 1) >> kIndexWindowShift);
  };
  const IndexEntry entry{record.core.tid, record.core.pos, bam_endpos(&record)};
  if (entries.empty() || get_windows(entries.back()) != get_windows(entry)) {
    entries.push_back(entry);
  }
  IndexEntry& last_entry = entries.back();
  last_entry.end_offset = end_offset;
  ++((record.core.flag & BAM_FUNMAP) != 0 ? last_entry.unmapped_count : last_entry.mapped_count);
}

}  // namespace

absl::Status RangeMerger::MergeSlices(int input_fd, BGZF* output) {
  const size_t input_bytes = lseek(input_fd, 0, SEEK_END);
  void* const mapping = mmap(nullptr, input_bytes, PROT_READ, MAP_SHARED, input_fd, 0);
  if (mapping == MAP_FAILED) return MakeErrnoError("cannot map a range of %d bytes", input_bytes);
  const absl::Cleanup unmap_input = [&] { munmap(mapping, input_bytes); };

  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                     ZSTD_freeDCtx);
  using HeapEntry = std::pair<std::pair<SortKey, uint64_t>, SliceCursor*>;
  std::priority_queue<HeapEntry, std::vector<HeapEntry>, std::greater<>> heap;
  const auto advance_cursor = [&](SliceCursor& cursor) {
    const absl::StatusOr<bool> has_record = cursor.ReadRecord(context.get());
    if (!has_record.ok()) summary_.add_lost_file_ids(cursor.GetFileId());
    if (has_record.value_or(false)) heap.emplace(cursor.GetMergeKey(), &cursor);
  };
  std::deque<SliceCursor> cursors;
  std::string_view input(static_cast<const char*>(mapping), input_bytes);
  const auto slice_count = TakeValue<uint64_t>(input);
  for (std::string_view slices = TakePrefix(input, slice_count * sizeof(RunSlice));
       !slices.empty();) {
    const auto slice = TakeValue<RunSlice>(slices);
    advance_cursor(cursors.emplace_back(slice, TakePrefix(input, slice.frame_bytes)));
  }
  for (uint64_t offset = 0; !heap.empty() && summary_.lost_file_ids().empty();) {
    SliceCursor& cursor = *heap.top().second;
    heap.pop();
    const int record_bytes = bam_write1(output, &cursor.GetRecord());
    if (record_bytes < 0) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "cannot write the record of the read %s as BAM", bam_get_qname(&cursor.GetRecord())));
    }
    offset += record_bytes;
    AddToIndex(cursor.GetRecord(), offset, index_entries_);
    summary_.set_checksum(summary_.checksum() + ComputeRecordChecksum(cursor.GetRecord()));
    advance_cursor(cursor);
  }
  return absl::OkStatus();
}

// A BGZF writer with threads has no valid bgzf_tell, so the offsets come from the finished blocks.
absl::StatusOr<proto::RangeSummary> RangeMerger::SummarizeRange(int output_fd) {
  constexpr uint64_t kBlockSizeFieldOffset = 16;  // BSIZE, which is the size minus 1.
  uint64_t block_offset = 0;
  uint64_t uncompressed_offset = 0;
  auto entry = index_entries_.begin();
  while (entry != index_entries_.end()) {
    FF_ASSIGN_OR_RETURN(const uint16_t size_field,
                        ReadValueAt<uint16_t>(output_fd, block_offset + kBlockSizeFieldOffset));
    const uint64_t next_offset = block_offset + size_field + 1;
    FF_ASSIGN_OR_RETURN(const uint32_t content_bytes,
                        ReadValueAt<uint32_t>(output_fd, next_offset - sizeof(uint32_t)));
    for (; entry != index_entries_.end(); ++entry) {
      const uint64_t offset_in_block = entry->end_offset - uncompressed_offset;
      if (offset_in_block >= content_bytes && offset_in_block > 0) break;
      entry->end_offset = block_offset << kVirtualOffsetShift | offset_in_block;
    }
    block_offset = next_offset;
    uncompressed_offset += content_bytes;
  }
  summary_.set_index_entries(std::string(ViewBytes(index_entries_)));
  return summary_;
}

}  // namespace flockfork
