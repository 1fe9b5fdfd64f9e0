#include "genomics/encoder/range_merger.h"

#include <absl/cleanup/cleanup.h>
#include <sys/mman.h>

#include <deque>
#include <queue>

#include "base/file_io.h"
#include "genomics/duplicates/duplicate_list.h"
#include "genomics/duplicates/duplicate_metrics.h"
#include "genomics/encoder/index_builder.h"
#include "genomics/encoder/run_record.h"
#include "genomics/encoder/sam_encoder.h"

namespace flockfork {
namespace {

// Iterates over the records of a slice, with one block in memory.
class SliceCursor {
 public:
  SliceCursor(const RunSlice& slice, std::string_view frames) : slice_(slice), frames_(frames) {}

  // Returns false after the last record.
  absl::StatusOr<bool> ReadRecord(BlockDecoder& decoder) {
    do {
      if (unread_bytes_.empty() && frames_.empty()) return false;
      if (unread_bytes_.empty()) {
        if (!decoder.TakeBlock(frames_, block_)) return absl::DataLossError("corrupt sorted run");
        unread_bytes_ = block_;
      }
      header_ = TakeValue<RecordHeader>(unread_bytes_);
      record_.core = header_.core;
      record_.l_data = static_cast<int>(header_.data_bytes);
      record_.data = reinterpret_cast<uint8_t*>(&block_[block_.size() - unread_bytes_.size()]);
      TakePrefix(unread_bytes_, header_.GetPaddedBytes());
      key_ = ComputeSortKey(header_.core);
    } while (key_ < slice_.begin_key);
    return key_ < slice_.end_key;
  }

  // Marks the record if its template is in `duplicate_ids`, and counts it.
  void MarkRecord(const absl::flat_hash_set<TemplateId>& duplicate_ids,
                  proto::RangeSummary& summary) {
    if (header_.marks_duplicates == 0) return;
    uint16_t& flags = record_.core.flag;
    if (duplicate_ids.contains(MakeTemplateId(slice_, header_.template_ordinal))) flags |= BAM_FDUP;
    const auto count_record = [&](RecordCategory category) {
      CountRecord(header_.library_index, category, *summary.mutable_duplicate_counts());
    };
    if ((flags & BAM_FUNMAP) != 0) return count_record(kUnmappedReads);
    if ((flags & (BAM_FSECONDARY | BAM_FSUPPLEMENTARY)) != 0) {
      return count_record(kSecondaryRecords);
    }
    const bool is_paired = HasMappedMate(record_.core);
    count_record(is_paired ? kPairedReads : kSingleReads);
    if ((flags & BAM_FDUP) == 0) return;
    count_record(is_paired ? kDuplicatePairedReads : kDuplicateSingleReads);
  }

  const bam1_t& GetRecord() const { return record_; }
  uint64_t GetFileId() const { return slice_.file_id; }
  std::pair<SortKey, uint64_t> GetMergeKey() const { return {key_, slice_.rank}; }

 private:
  RunSlice slice_;
  std::string_view frames_;
  std::string block_;
  std::string_view unread_bytes_;  // Of block_.
  bam1_t record_{};                // Refers to block_.
  RecordHeader header_;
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

absl::Status RangeMerger::SetSamHeader(const std::string& text) {
  sam_header_.reset(sam_hdr_parse(text.size(), text.c_str()));
  return sam_header_ != nullptr ? absl::OkStatus()
                                : absl::InvalidArgumentError("cannot parse the sorted SAM header");
}

absl::Status RangeMerger::WriteRecord(const bam1_t& record, BGZF* output) {
  if (sam_header_ != nullptr) return WriteSamLine(record, output);
  const int record_bytes = bam_write1(output, &record);
  if (record_bytes < 0) {
    return absl::InvalidArgumentError(
        absl::StrFormat("cannot write the record of the read %s as BAM", bam_get_qname(&record)));
  }
  output_bytes_ += record_bytes;
  AddToIndex(record, output_bytes_, index_entries_);
  return absl::OkStatus();
}

absl::Status RangeMerger::WriteSamLine(const bam1_t& record, BGZF* output) {
  // sam_format1 does not check the reference IDs.
  if (std::max(record.core.tid, record.core.mtid) >= sam_hdr_nref(sam_header_.get()) ||
      sam_format1(sam_header_.get(), &record, &sam_line_) < 0 || kputc('\n', &sam_line_) < 0) {
    return absl::InvalidArgumentError(
        absl::StrFormat("cannot write the record of the read %s as SAM", bam_get_qname(&record)));
  }
  return WriteToBgzf(output, {sam_line_.s, sam_line_.l});
}

absl::Status RangeMerger::MergeSlices(int input_fd, BGZF* output) {
  const size_t input_bytes = lseek(input_fd, 0, SEEK_END);
  void* const mapping = mmap(nullptr, input_bytes, PROT_READ, MAP_SHARED, input_fd, 0);
  if (mapping == MAP_FAILED) return MakeErrnoError("cannot map a range of %d bytes", input_bytes);
  const absl::Cleanup unmap_input = [&] { munmap(mapping, input_bytes); };

  BlockDecoder decoder;
  using HeapEntry = std::pair<std::pair<SortKey, uint64_t>, SliceCursor*>;
  std::priority_queue<HeapEntry, std::vector<HeapEntry>, std::greater<>> heap;
  const auto advance_cursor = [&](SliceCursor& cursor) {
    const absl::StatusOr<bool> has_record = cursor.ReadRecord(decoder);
    if (!has_record.ok()) summary_.add_lost_file_ids(cursor.GetFileId());
    if (has_record.value_or(false)) heap.emplace(cursor.GetMergeKey(), &cursor);
  };
  std::deque<SliceCursor> cursors;
  absl::flat_hash_set<TemplateId> duplicate_ids;
  std::string_view input(static_cast<const char*>(mapping), input_bytes);
  const auto slice_count = TakeValue<uint64_t>(input);
  for (std::string_view slices = TakePrefix(input, slice_count * sizeof(RunSlice));
       !slices.empty();) {
    const auto slice = TakeValue<RunSlice>(slices);
    const std::string_view frames = TakePrefix(input, slice.frame_bytes);
    if (slice.rank != kDuplicateListRank) {
      advance_cursor(cursors.emplace_back(slice, frames));
    } else if (!ReadDuplicateList(slice, frames, decoder, duplicate_ids)) {
      summary_.add_lost_file_ids(slice.file_id);
    }
  }
  while (!heap.empty() && summary_.lost_file_ids().empty()) {
    SliceCursor& cursor = *heap.top().second;
    heap.pop();
    cursor.MarkRecord(duplicate_ids, summary_);
    FF_RETURN_IF_ERROR(WriteRecord(cursor.GetRecord(), output));
    statistics_.AddRecord(cursor.GetRecord());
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
