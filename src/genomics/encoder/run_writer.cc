#include "genomics/encoder/run_writer.h"

#include "genomics/alignments/encoding_request.h"

namespace flockfork {
namespace {

// A range of a genome takes about this much from each run.
constexpr RunOptions kRecordRunOptions{.block_bytes = 12 << 10};
// Leaves space for the last record or template, so that the buffer is rarely reallocated.
constexpr size_t kFullRunBytes = kMaxRunBytes - (1 << 20);

}  // namespace

absl::Status DeclareCoordinateOrder(sam_hdr_t* header) {
  if (sam_hdr_update_line(header, "HD", nullptr, nullptr, "SO", "coordinate", nullptr) != 0 &&
      sam_hdr_add_line(header, "HD", "VN", SAM_FORMAT_VERSION, "SO", "coordinate", nullptr) != 0) {
    return absl::InvalidArgumentError("cannot set SO:coordinate in the program's SAM header");
  }
  for (const char* tag : {"GO", "SS"}) sam_hdr_remove_tag_id(header, "HD", nullptr, nullptr, tag);
  return absl::OkStatus();
}

absl::Status RunWriter::SetHeader(std::string_view text) {
  return marks_duplicates_ ? read_groups_.ParseHeader(text, duplicate_counts_) : absl::OkStatus();
}

absl::Status RunWriter::AddRecord(const bam1_t& record) {
  if (!marks_duplicates_) {
    StoreRecord(record, {});
  } else {
    if (template_.IsCompletedBy(record)) FF_RETURN_IF_ERROR(StoreTemplate());
    template_.AddRecord(record, read_groups_.FindIndexes(record));
  }
  return records_.size() >= kFullRunBytes ? WriteRun() : absl::OkStatus();
}

absl::Status RunWriter::FinishRuns(proto::EncodingSummary& summary) {
  FF_RETURN_IF_ERROR(StoreTemplate());
  FF_RETURN_IF_ERROR(WriteRun());
  *summary.mutable_runs() = summary_;
  if (marks_duplicates_) {
    *summary.mutable_signatures() = signatures_.GetSummary();
    *summary.mutable_duplicate_counts() = duplicate_counts_;
  }
  return absl::OkStatus();
}

absl::Status RunWriter::StoreTemplate() {
  RecordHeader header{.marks_duplicates = 1, .template_ordinal = signatures_.GetNextOrdinal()};
  FF_ASSIGN_OR_RETURN(const auto entries, template_.FinishTemplate(signatures_));
  for (const TemplateBuffer::Entry& entry : entries) {
    header.library_index = entry.indexes.library_index;
    StoreRecord(*entry.record, header);
  }
  return absl::OkStatus();
}

void RunWriter::StoreRecord(const bam1_t& record, RecordHeader header) {
  header.core = record.core;
  header.data_bytes = record.l_data;
  const size_t size = sizeof header + header.GetPaddedBytes();
  const SortKey key = ComputeSortKey(record.core);
  const size_t offset = records_.size();
  references_.push_back({key, static_cast<uint32_t>(offset), static_cast<uint32_t>(size)});
  records_.reserve(kMaxRunBytes);
  records_ += ViewBytes(header);
  records_.append(reinterpret_cast<const char*>(record.data), header.data_bytes);
  records_.resize(offset + size);
  summary_.set_checksum(summary_.checksum() + ComputeRecordChecksum(record));
}

absl::Status RunWriter::WriteRun() {
  if (references_.empty()) return absl::OkStatus();
  std::vector<bool> is_duplicate;
  if (marks_duplicates_) {
    FF_ASSIGN_OR_RETURN(is_duplicate, signatures_.WriteRun(kRunFileFd, file_bytes_));
  }
  const size_t first_ordinal = signatures_.GetNextOrdinal() - is_duplicate.size();
  std::ranges::stable_sort(references_, {}, &RecordReference::key);
  RunBuilder encoder(kRecordRunOptions, summary_);
  for (const RecordReference& reference : references_) {
    const std::string_view entry(&records_[reference.offset], reference.size);
    RecordHeader header;
    CopyBytes(entry, header);
    if (marks_duplicates_ && is_duplicate[header.template_ordinal - first_ordinal]) {
      header.core.flag |= BAM_FDUP;
      ViewBytes(header).copy(&records_[reference.offset], sizeof header);
    }
    encoder.AddEntry(reference.key, entry);
  }
  records_.clear();
  references_.clear();
  return encoder.WriteRun(kRunFileFd, file_bytes_);
}

}  // namespace flockfork
