#include "genomics/encoder/cram_writer.h"

#include <htslib/bgzf.h>
#include <htslib/cram.h>
#include <htslib/hfile.h>
#include <htslib/kstring.h>
#include <htslib/sam.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include <array>
#include <map>

#include "base/descriptor_limit.h"
#include "base/text_file.h"
#include "genomics/alignments/cram_conversion.h"
#include "genomics/alignments/sort_format.h"

namespace flockfork {
namespace {

using SamHeader = std::unique_ptr<sam_hdr_t, decltype(&sam_hdr_destroy)>;
using BgzfFile = std::unique_ptr<BGZF, decltype(&bgzf_close)>;

// Each sequence of a writer takes two descriptors and a mapping, of which Linux allows 65,530.
constexpr rlim_t kMaxSequenceCount = 30'000;

std::string GetDescriptorPath(int fd) { return absl::StrCat("/proc/self/fd/", fd); }

off_t GetFileBytes(int fd) {
  struct stat status {};
  fstat(fd, &status);
  return status.st_size;
}

// Writes at the position of `target_fd`.
absl::Status CopyFileRange(int source_fd, uint64_t begin_offset, uint64_t end_offset,
                           int target_fd) {
  for (auto offset = static_cast<off_t>(begin_offset); std::cmp_less(offset, end_offset);) {
    if (sendfile(target_fd, source_fd, &offset, end_offset - offset) <= 0) {
      return MakeErrnoError("sendfile failed at offset %d of %d", offset, end_offset);
    }
  }
  return absl::OkStatus();
}

// The BAM data that is standard input, from its start.
class BamInput {
 public:
  absl::Status PrintHeader() {
    const SamHeader header(file_ == nullptr ? nullptr : bam_hdr_read(file_.get()), sam_hdr_destroy);
    if (header == nullptr) return MakeReadError();
    const std::span text(sam_hdr_str(header.get()), sam_hdr_length(header.get()));
    return WriteFully(STDOUT_FILENO, std::as_bytes(text));
  }

  // Returns null after the last record.
  absl::StatusOr<const bam1_t*> ReadRecord() {
    const int result = file_ == nullptr ? -2 : bam_read1(file_.get(), record_.get());
    if (result < -1) return MakeReadError();
    return result < 0 ? nullptr : record_.get();
  }

 private:
  static absl::Status MakeReadError() {
    return absl::DataLossError("cannot read the BAM input of the CRAM encoder");
  }

  BgzfFile file_{bgzf_open(GetDescriptorPath(STDIN_FILENO).c_str(), "r"), bgzf_close};
  std::unique_ptr<bam1_t, decltype(&bam_destroy1)> record_{bam_init1(), bam_destroy1};
};

// A CRAM file in memory, of which only the header or only the records are written out.
class CramWriter {
 public:
  absl::Status StartFile(const std::string& header_text, bool builds_index) {
    header_.reset(sam_hdr_parse(header_text.size(), header_text.c_str()));
    file_.reset(hts_open(GetDescriptorPath(content_.Get()).c_str(), "wc"));
    if (header_ == nullptr || file_ == nullptr ||
        hts_set_opt(file_.get(), CRAM_OPT_VERSION, "3.0") != 0 ||
        hts_set_opt(file_.get(), CRAM_OPT_EMBED_REF, 0) != 0 ||
        sam_hdr_write(file_.get(), header_.get()) != 0 ||
        (builds_index && sam_idx_init(file_.get(), header_.get(), 0, index_path_.c_str()) != 0)) {
      return absl::InternalError("cannot write the CRAM header");
    }
    header_bytes_ = htell(cram_fd_get_fp(file_->fp.cram));
    return absl::OkStatus();
  }

  // htslib has set the file ID to the path of `content_`.
  absl::Status PrintHeader() const {
    constexpr uint64_t kFileIdOffset = 6;
    constexpr std::array<char, 20> kFileId{"flockfork"};
    FF_RETURN_IF_ERROR(
        WriteFullyAt(content_.Get(), kFileIdOffset, std::as_bytes(std::span(kFileId))));
    return CopyFileRange(content_.Get(), 0, header_bytes_, STDOUT_FILENO);
  }

  absl::Status WriteRecord(const bam1_t& record) {
    if (sam_write1(file_.get(), header_.get(), &record) >= 0) return absl::OkStatus();
    return absl::InvalidArgumentError(absl::StrFormat(
        "cannot encode the records before the read %s as CRAM", bam_get_qname(&record)));
  }

  // Appends to `index_entries`, with offsets within standard output.
  absl::Status PrintContainers(std::string& index_entries) {
    if (hts_close(file_.release()) != 0) {
      return absl::InvalidArgumentError("cannot encode the last records of a task as CRAM");
    }
    const off_t added_bytes = lseek(STDOUT_FILENO, 0, SEEK_CUR) - header_bytes_;
    const BgzfFile index(bgzf_open(index_path_.c_str(), "r"), bgzf_close);
    kstring_t line = KS_INITIALIZE;
    int result = -2;
    while (index != nullptr && (result = bgzf_getline(index.get(), '\n', &line)) >= 0) {
      CramIndexEntry entry{};
      for (char* text = line.s; int64_t & value : entry) value = strtoll(text, &text, 10);
      entry[kContainerOffsetColumn] += added_bytes;
      index_entries += ViewBytes(entry);
    }
    ks_free(&line);
    if (result != -1) return absl::DataLossError("cannot read the index of the CRAM containers");
    return CopyFileRange(content_.Get(), header_bytes_,
                         GetFileBytes(content_.Get()) - kCramEndMarker.size(), STDOUT_FILENO);
  }

 private:
  const UniqueFd content_{memfd_create("cram-content", MFD_CLOEXEC)};
  const UniqueFd index_{memfd_create("cram-index", MFD_CLOEXEC)};
  const std::string index_path_ = GetDescriptorPath(index_.Get());
  SamHeader header_{nullptr, sam_hdr_destroy};
  std::unique_ptr<htsFile, decltype(&hts_close)> file_{nullptr, hts_close};
  off_t header_bytes_ = 0;
};

// Consecutive records that one writer encodes.
struct Segment {
  size_t record_count = 0;
  std::map<int32_t, const proto::ReferenceSpan*> spans_by_id;
};

absl::StatusOr<std::vector<Segment>> PlanSegments(const ReferenceSpans& spans) {
  const size_t max_span_count = std::min(kMaxSequenceCount, RaiseDescriptorLimit() / 3);
  Segment whole_input{SIZE_MAX};
  for (const auto& span : spans) whole_input.spans_by_id.emplace(span.reference_id(), &span);
  if (whole_input.spans_by_id.size() <= max_span_count) return std::vector{whole_input};
  BamInput input;
  std::vector<Segment> segments(1);
  while (true) {
    FF_ASSIGN_OR_RETURN(const bam1_t* const record, input.ReadRecord());
    if (record == nullptr) return segments;
    if (segments.back().spans_by_id.size() == max_span_count) segments.emplace_back();
    ++segments.back().record_count;
    if (const int32_t id = record->core.tid; id >= 0) {
      segments.back().spans_by_id[id] = whole_input.spans_by_id.at(id);
    }
  }
}

// Returns a file of exactly the sequence of `span`. If that is a new one, it goes to `copies`.
absl::StatusOr<int> OpenSequence(const proto::ReferenceSpan& span, std::vector<UniqueFd>& copies) {
  const int fd = kFirstReferenceFd + static_cast<int>(span.file_index());
  if (std::cmp_equal(GetFileBytes(fd), span.sequence_length())) return fd;
  FF_ASSIGN_OR_RETURN(copies.emplace_back(), CreateSequenceFile(span.sequence_length()));
  const int copy_fd = copies.back().Get();
  lseek(copy_fd, static_cast<off_t>(span.begin_position()), SEEK_SET);
  FF_RETURN_IF_ERROR(CopyFileRange(fd, span.file_offset() + span.begin_position(),
                                   span.file_offset() + span.end_position(), copy_fd));
  return copy_fd;
}

// htslib reads each sequence of a FASTA file whole, but maps the file that it finds in REF_PATH by
// a sequence's M5 field. So this header, which is discarded, has descriptor numbers there.
// Containers refer to @SQ and @RG lines only by their indexes.
absl::StatusOr<std::string> MakeSegmentHeader(const Segment& segment, const proto::CramInput& input,
                                              std::vector<UniqueFd>& copies) {
  std::string text = "@HD\tVN:1.6\n";
  for (int32_t next_id = 0; const auto& [id, span] : segment.spans_by_id) {
    while (next_id < id) absl::StrAppend(&text, "@SQ\tSN:", next_id++, "\tLN:1\tM5:none\n");
    FF_ASSIGN_OR_RETURN(const int fd, OpenSequence(*span, copies));
    absl::StrAppendFormat(&text, "@SQ\tSN:%d\tLN:%d\tM5:%d\n", next_id++, span->sequence_length(),
                          fd);
  }
  for (const std::string& line : input.read_group_lines()) absl::StrAppend(&text, line, "\n");
  return text;
}

// htslib encodes a position or a deletion beyond the end of a sequence without an error, but cannot
// decode the slice. Aligned bases beyond the end are valid.
absl::Status CheckRecordBounds(const bam1_t& record, const Segment& segment) {
  if (record.core.tid < 0) return absl::OkStatus();
  const proto::ReferenceSpan& span = *segment.spans_by_id.at(record.core.tid);
  hts_pos_t position = record.core.pos;
  hts_pos_t required_length = position + 1;
  const size_t operation_count = (record.core.flag & BAM_FUNMAP) != 0 ? 0 : record.core.n_cigar;
  for (const uint32_t operation : std::span(bam_get_cigar(&record), operation_count)) {
    position += bam_cigar2rlen(1, &operation);
    if (bam_cigar_op(operation) == BAM_CDEL) required_length = position;
  }
  if (std::cmp_less_equal(required_length, span.sequence_length())) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "CRAM cannot store the read %s, whose POS or deletion reaches position %d of the sequence %s "
      "with the length %d; write BAM instead",
      bam_get_qname(&record), required_length, span.name(), span.sequence_length()));
}

absl::StatusOr<proto::EncodingSummary> WriteContainers(const proto::CramInput& request) {
  FF_ASSIGN_OR_RETURN(const std::vector<Segment> segments, PlanSegments(request.spans()));
  BamInput input;
  proto::EncodingSummary summary;
  for (const Segment& segment : segments) {
    std::vector<UniqueFd> copies;
    FF_ASSIGN_OR_RETURN(const std::string header, MakeSegmentHeader(segment, request, copies));
    CramWriter writer;
    FF_RETURN_IF_ERROR(writer.StartFile(header, request.builds_index()));
    for (size_t record_count = 0; record_count < segment.record_count; ++record_count) {
      FF_ASSIGN_OR_RETURN(const bam1_t* const record, input.ReadRecord());
      if (record == nullptr) break;
      FF_RETURN_IF_ERROR(CheckRecordBounds(*record, segment));
      FF_RETURN_IF_ERROR(writer.WriteRecord(*record));
    }
    FF_RETURN_IF_ERROR(writer.PrintContainers(*summary.mutable_range()->mutable_index_entries()));
  }
  return summary;
}

}  // namespace

absl::StatusOr<proto::EncodingSummary> RunCramStep(const EncodingRequest& request) {
  setenv("REF_PATH", "/proc/self/fd/%s", /*replace=*/1);  // Its default is a public server.
  if (request.cram_step() == EncodingRequest::WRITE_HEADER) {
    FF_ASSIGN_OR_RETURN(const std::string text,
                        ReadTextFile(GetDescriptorPath(STDIN_FILENO), SSIZE_MAX));
    CramWriter writer;
    FF_RETURN_IF_ERROR(writer.StartFile(text, /*builds_index=*/false));
    FF_RETURN_IF_ERROR(writer.PrintHeader());
    return proto::EncodingSummary();
  }
  if (request.cram_step() == EncodingRequest::WRITE_CONTAINERS) {
    return WriteContainers(request.cram_input());
  }
  FF_RETURN_IF_ERROR(BamInput().PrintHeader());
  return proto::EncodingSummary();
}

}  // namespace flockfork
